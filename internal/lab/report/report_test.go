package report

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
)

func example() *Report {
	r := &Report{Name: "example"}
	r.Describe("a table named <script>")
	r.Check(false, "ratio at most 1.1", "%v", math.NaN())
	r.Table("Latency", "p99")
	r.Row("reads", 1.2345)
	r.Figure("refused", 0)
	r.Figure("ratio", 1.10449)
	r.Figure("unmeasured", math.NaN())
	r.Sections = []Section{{Charts: []Chart{{Title: "Rate", Series: []Series{{"reads", []Number{1, Number(math.NaN()), 3}}}}, {Title: "Empty"}}}}
	return r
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
