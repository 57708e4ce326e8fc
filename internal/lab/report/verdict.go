package report

import (
	"fmt"
	"slices"
	"strings"
)

// A Verdict says whether a target was met. They are in order, so the greatest of several is the worst.
type Verdict int

// The verdicts.
const (
	Met       Verdict = iota
	Undecided         // there were too few requests, or too much noise, to tell
	Missed
)

// MetIf returns Met or Missed. Write met as a comparison that is false for NaN: what wasn't measured isn't met.
func MetIf(met bool) Verdict {
	if met {
		return Met
	}
	return Missed
}

func (v Verdict) String() string { return [...]string{"met", "not enough data", "missed"}[v] }

// MarshalText gives the verdict in words.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// A Check sets a result against its target.
type Check struct {
	Target  string  `json:"target"`
	Result  string  `json:"result"`
	Verdict Verdict `json:"verdict"`
}

// Judge adds a check.
func (r *Report) Judge(v Verdict, target, format string, args ...any) {
	r.Checks = append(r.Checks, Check{target, Sprintf(format, args...), v})
}

// Check adds a check that needs no statistics, and returns its verdict.
func (r *Report) Check(met bool, target, format string, args ...any) Verdict {
	r.Judge(MetIf(met), target, format, args...)
	return MetIf(met)
}

// With returns the checks that have the verdict.
func (r *Report) With(v Verdict) []Check {
	return slices.DeleteFunc(slices.Clone(r.Checks), func(c Check) bool { return c.Verdict != v })
}

// WorstFirst returns all the checks, in order of verdict.
func (r *Report) WorstFirst() []Check {
	return slices.Concat(r.With(Missed), r.With(Undecided), r.With(Met))
}

// Conclusion sums up the checks in a line.
func (r *Report) Conclusion() string {
	met, undecided, missed := len(r.With(Met)), len(r.With(Undecided)), len(r.With(Missed))
	switch {
	case missed > 0:
		return fmt.Sprintf("Missed %d of %d targets", missed, len(r.Checks))
	case undecided > 0:
		return fmt.Sprintf("Met %d of %d targets, with not enough data for the rest", met, len(r.Checks))
	}
	return "Met every target"
}

// A Ratio is a measurement with a confidence interval, and the limit that it is held to.
type Ratio struct {
	Name    string  `json:"name"`
	Value   Number  `json:"value"`
	Low     Number  `json:"low"`
	High    Number  `json:"high"`
	Limit   float64 `json:"limit"`
	Verdict Verdict `json:"verdict"`
}

// A Headline is one of the few results that stand for a report in a Summary.
type Headline struct {
	Name, Text string
	Verdict    Verdict
}

// Headline adds one. Its name and its text must each be one word.
func (r *Report) Headline(name string, v Verdict, format string, args ...any) {
	r.Headlines = append(r.Headlines, Headline{name, Sprintf(format, args...), v})
}

// A Summary has one short line for each of many reports, under the names of its words.
type Summary struct {
	heading string
	text    strings.Builder
}

// Add adds a report's line. The report may be nil if the run failed.
func (s *Summary) Add(name string, r *Report, failure error) {
	if r != nil {
		heading := "# " + r.Name + ":"
		for _, h := range r.Headlines {
			heading += " " + h.Name
			name += " " + strings.Replace(h.Text, "±0.", "±.", 1) + [...]string{"", "?", "!"}[h.Verdict]
		}
		name += fmt.Sprint(" ", len(r.With(Missed)))
		if heading != s.heading {
			s.heading = heading
			fmt.Fprintln(&s.text, heading, "missed")
		}
	}
	if failure != nil {
		name += " FAILED"
	}
	fmt.Fprintln(&s.text, name)
}

func (s *Summary) String() string { return s.text.String() }
