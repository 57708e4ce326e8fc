package report

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"math"
	"strings"
	"testing"
)

func example() *Report {
	r := &Report{Name: "example"}
	r.Describe("a table named <script>")
	r.Check(false, "ratio at most 1.1", "%v", math.NaN())
	r.Judge(Undecided, "onset at most 1.1", "%v", 1.05)
	r.Ratios = []Ratio{{"reads", 1.05, 0.9, 1.2, 1.1, Undecided}, {"writes", Number(math.NaN()), Number(math.NaN()), Number(math.NaN()), 1.1, Undecided}}
	r.Headline("ratio", Undecided, "%v±%v", 1.05, 0.15)
	r.Headline("wait", Missed, "%v", 60.0)
	r.Table("Latency", "p99")
	r.Row("reads", 1.2345)
	r.Figure("refused", 0)
	r.Figure("ratio", 1.10449)
	r.Figure("unmeasured", math.NaN())
	r.Sections = []Section{{Charts: []Chart{{Title: "Rate", Series: []Series{{"reads", []Number{1, Number(math.NaN()), 3}}}}, {Title: "Empty"}}}}
	return r
}

func TestSVGIsADocumentOfItsOwn(t *testing.T) {
	var svg strings.Builder
	r := example()
	r.Sections[0].Title = "a & <b>"
	var got struct {
		Paths []struct{} `xml:"g>g>path"`
	}
	if err := errors.Join(r.WriteSVG(&svg), xml.Unmarshal([]byte(svg.String()), &got)); err != nil || len(got.Paths) != 1 {
		t.Errorf("%d lines, %v, in\n%s", len(got.Paths), err, &svg)
	}
}

func TestTextEndsWithTheFigures(t *testing.T) {
	text := example().Text(true)
	if !strings.HasSuffix(text, "\nexample refused=0 ratio=1.104 unmeasured=NaN\n") || !strings.Contains(text, "MISSED  ratio at most 1.1: -") {
		t.Error(text)
	}
}

func TestWhatWasNotMeasuredIsNullAndAGap(t *testing.T) {
	var out strings.Builder
	var decoded struct{ Figures map[string]*float64 }
	if err := example().WriteJSON(&out); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal([]byte(out.String()), &decoded); err != nil || decoded.Figures["unmeasured"] != nil || *decoded.Figures["ratio"] != 1.10449 {
		t.Errorf("%v: %s", err, &out)
	}
	if line := newPlot(example().Sections[0].Charts[0], nil).Lines[0]; strings.Count(line, "M") != 2 || strings.Contains(line, "NaN") {
		t.Errorf("drew %s", line)
	}
}

func TestPageLeadsWithItsVerdictAndItsPlots(t *testing.T) {
	var out strings.Builder
	if err := example().WriteHTML(&out); err != nil {
		t.Fatal(err)
	}
	rest := out.String()
	for _, next := range []string{"Missed 1 of 2 targets", "1.05, not enough data", "Rate", "<table", "a table named"} {
		var found bool
		if _, rest, found = strings.Cut(rest, next); !found {
			t.Fatalf("%q is missing, or comes too early", next)
		}
	}
}

func TestSummaryHasALineForEachCase(t *testing.T) {
	var s Summary
	s.Add("one", example(), nil)
	s.Add("two", nil, errors.New("no cluster"))
	s.Add("three", example(), errors.New("a wrong answer"))
	if want := "# example: ratio wait missed\none 1.05±.15? 60! 1\ntwo FAILED\nthree 1.05±.15? 60! 1 FAILED\n"; s.String() != want {
		t.Errorf("got\n%s", s.String())
	}
}

func TestPageIsEscapedAndStandsAlone(t *testing.T) {
	var out strings.Builder
	if err := example().WriteHTML(&out); err != nil {
		t.Fatal(err)
	}
	for _, foreign := range []string{"<script", "src=", "href=", "url("} {
		if strings.Contains(out.String(), foreign) {
			t.Errorf("the page has %s", foreign)
		}
	}
}
