// Package report holds a benchmark's results, and shows them as text, JSON or one HTML page.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A Report is the outcome of one benchmark. A figure that couldn't be measured is NaN.
type Report struct {
	Name     string    `json:"name"`
	Setup    []string  `json:"setup"`
	Warnings []string  `json:"warnings"` // reasons to doubt the figures
	Checks   []Check   `json:"checks"`
	Ratios   []Ratio   `json:"ratios"`
	Tables   []Table   `json:"tables"`
	Sections []Section `json:"timelines"`
	Figures  Figures   `json:"figures"`

	Headlines []Headline `json:"-"`
}

// A Table's first row names its columns, and its first column its rows.
type Table struct {
	Title string     `json:"title"`
	Rows  [][]string `json:"rows"`
}

// A Section is a set of charts of one run, or of several pooled.
type Section struct {
	Title  string  `json:"title"`
	Marks  []Mark  `json:"marks"`
	Charts []Chart `json:"charts"`

	// OneTable is set if the series' names need no title, so that as text they can stand side by side.
	OneTable bool `json:"-"`
}

// A Mark names a moment.
type Mark struct {
	Second float64 `json:"second"`
	Label  string  `json:"label"`
}

// A Chart plots series over time.
type Chart struct {
	Title  string   `json:"title"`
	Series []Series `json:"series"`
}

// A Series has one value for each second.
type Series struct {
	Name   string   `json:"name"`
	Values []Number `json:"values"`
}

// Figures are the results for programs to read, in a fixed order.
type Figures []Figure

// A Figure is one named result.
type Figure struct {
	Name  string
	Value Number
}

// MarshalJSON writes the figures as one object.
func (fs Figures) MarshalJSON() ([]byte, error) {
	byName := map[string]Number{}
	for _, f := range fs {
		byName[f.Name] = f.Value
	}
	return json.Marshal(byName)
}

// A Number is a measurement, shown to no more digits than are worth reading.
type Number float64

func (n Number) known() bool { return !math.IsNaN(float64(n)) && !math.IsInf(float64(n), 0) }

func (n Number) String() string {
	f, digits := float64(n), 2
	switch {
	case !n.known():
		return "-"
	case f == math.Trunc(f) || math.Abs(f) >= 1000:
		digits = 0
	case math.Abs(f) >= 20:
		digits = 1
	}
	return strconv.FormatFloat(f, 'f', digits, 64)
}

// MarshalJSON writes an unknown number as null.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.known() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(n))
}

// Sprintf is fmt's, but shows each float64 as a Number. Use %v for them.
func Sprintf(format string, args ...any) string {
	args = slices.Clone(args)
	for i, arg := range args {
		if f, ok := arg.(float64); ok {
			args[i] = Number(f)
		}
	}
	return fmt.Sprintf(format, args...)
}

// Describe adds a line to the setup.
func (r *Report) Describe(format string, args ...any) {
	r.Setup = append(r.Setup, Sprintf(format, args...))
}

// Warn adds a warning.
func (r *Report) Warn(format string, args ...any) {
	r.Warnings = append(r.Warnings, Sprintf(format, args...))
}

// Figure adds a figure to the last line.
func (r *Report) Figure(name string, value float64) {
	r.Figures = append(r.Figures, Figure{name, Number(value)})
}

// Table starts a table.
func (r *Report) Table(title string, columns ...string) {
	r.Tables = append(r.Tables, Table{title, [][]string{append([]string{""}, columns...)}})
}

// Row adds a row to the latest table.
func (r *Report) Row(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = Sprintf("%v", cell)
	}
	table := &r.Tables[len(r.Tables)-1]
	table.Rows = append(table.Rows, row)
}

// LastLine is the report's name and then its figures, as name=value.
func (r *Report) LastLine() string {
	line := r.Name
	for _, f := range r.Figures {
		value := "NaN"
		if f.Value.known() {
			value = strconv.FormatFloat(math.Round(float64(f.Value)*1000)/1000, 'f', -1, 64)
		}
		line += " " + f.Name + "=" + value
	}
	return line
}

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// Text is the report for a terminal, which ends with LastLine. It can include the first section's charts, as tables.
func (r *Report) Text(bySecond bool) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s\n\n", strings.Join(r.Setup, "\n"))
	if bySecond && len(r.Sections) > 0 {
		for _, chart := range r.Sections[0].asText() {
			chart.table().write(&b)
		}
	}
	for _, table := range r.Tables {
		table.write(&b)
	}
	for _, c := range r.Checks {
		fmt.Fprintf(&b, "%-7s %s: %s\n", [...]string{"met", "?", "MISSED"}[c.Verdict], c.Target, c.Result)
	}
	if len(r.With(Undecided)) > 0 {
		fmt.Fprintf(&b, "(? is %v: more runs, or a quieter machine, would tell)\n", Undecided)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&b, "WARNING %s\n", warning)
	}
	return b.String() + "\n" + r.LastLine() + "\n"
}

func (s Section) asText() []Chart {
	if !s.OneTable {
		return s.Charts
	}
	all := Chart{Title: s.Title}
	for _, c := range s.Charts {
		all.Series = append(all.Series, c.Series...)
	}
	return []Chart{all}
}

func (t Table) write(b *strings.Builder) {
	widths := make([]int, len(t.Rows[0]))
	for _, row := range t.Rows {
		for i, cell := range row {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell))
		}
	}
	fmt.Fprintln(b, t.Title)
	for _, row := range t.Rows {
		fmt.Fprintf(b, "  %-*s", widths[0], row[0])
		for i, cell := range row[1:] {
			fmt.Fprintf(b, "  %*s", widths[i+1], cell)
		}
		b.WriteByte('\n')
	}
	b.WriteByte('\n')
}

func (c Chart) table() Table {
	t := Table{Title: c.Title, Rows: [][]string{{"second"}}}
	for second := range c.seconds() {
		t.Rows = append(t.Rows, []string{strconv.Itoa(second)})
	}
	for _, s := range c.Series {
		t.Rows[0] = append(t.Rows[0], s.Name)
		for second, value := range s.Values {
			t.Rows[second+1] = append(t.Rows[second+1], value.String())
		}
	}
	return t
}

func (c Chart) seconds() (n int) {
	for _, s := range c.Series {
		n = max(n, len(s.Values))
	}
	return n
}
