package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"plot": newPlot, "intervals": newIntervals,
	"undecided": func() Verdict { return Undecided }, "missed": func() Verdict { return Missed },
	"class": func(v Verdict) string { return [...]string{"met", "undecided", "missed"}[v] },
}).Parse(pageSource))

// WriteHTML writes the whole report as one page, which needs no script and no other file.
func (r *Report) WriteHTML(w io.Writer) error { return page.Execute(w, r) }

//go:embed plots.svg
var plotsSource string

var plots = template.Must(template.Must(page.Clone()).New("plots").Funcs(template.FuncMap{
	"stacked": func(n int) int { return n * plotHeight },
}).Parse(plotsSource))

// plotHeight is that of a plot in plots.svg, with its title and its legend.
const plotHeight = 280

// WriteSVG draws the first chart of each section, one above the other.
func (r *Report) WriteSVG(w io.Writer) error { return plots.Execute(w, r.Sections) }

// The edges of the area in which lines are drawn, in the page's SVG of 560 by 230.
const plotLeft, plotRight, plotTop, plotBottom = 52, 548, 18, 206

// A plot is a chart in the SVG's coordinates.
type plot struct {
	Across, Up, Marks []tick
	Lines             []string // one path for each series
}

type tick struct {
	At    float64
	Label string
}

// newPlot lays a chart out. Its axis always starts at zero, so that a change looks no larger or smaller than it is.
func newPlot(c Chart, marks []Mark) plot {
	highest := 0.0
	for _, s := range c.Series {
		for _, v := range s.Values {
			if v.known() {
				highest = max(highest, float64(v))
			}
		}
	}
	if highest == 0 {
		highest = 1
	}
	step, seconds := roundStep(highest/5), float64(max(c.seconds(), 1))
	steps := math.Floor(highest/step) + 1
	x := func(second float64) float64 { return math.Round(plotLeft + second/seconds*(plotRight-plotLeft)) }
	y := func(v float64) float64 { return math.Round(10*(plotBottom-v/(steps*step)*(plotBottom-plotTop))) / 10 }

	var p plot
	for i := 0.0; i <= steps; i++ {
		p.Up = append(p.Up, tick{y(i * step), fmt.Sprintf("%.7g", i*step)})
	}
	for second := 0.0; second <= seconds; second += max(1, roundStep(seconds/8)) {
		p.Across = append(p.Across, tick{x(second), fmt.Sprintf("%g s", second)})
	}
	for _, m := range marks {
		p.Marks = append(p.Marks, tick{x(m.Second), m.Label})
	}
	for _, s := range c.Series {
		var path strings.Builder
		command := 'M'
		for second, v := range s.Values {
			if !v.known() {
				command = 'M' // leave a gap
				continue
			}
			// A value holds for its whole second, so it is drawn as a step.
			fmt.Fprintf(&path, "%c%g %gH%g", command, x(float64(second)), y(float64(v)), x(float64(second+1)))
			command = 'L'
		}
		p.Lines = append(p.Lines, path.String())
	}
	return p
}

// The layout of the plot of ratios, in an SVG that is 1100 wide.
const ratioLeft, ratioRight, ratioTop, ratioRow = 280, 920, 30, 19

// intervals is that plot in the SVG's coordinates.
type intervals struct {
	Height float64
	Across []tick
	Rows   []interval
}

type interval struct {
	Ratio
	Y, X, From, To, LimitAt float64
}

// newIntervals lays the ratios out on a logarithmic axis, on which half is as far from 1 as twice.
func newIntervals(ratios []Ratio) intervals {
	least, most := 0.5, 2.0
	ratios = slices.DeleteFunc(slices.Clone(ratios), func(r Ratio) bool { return !r.Low.known() || !r.High.known() })
	for _, r := range ratios {
		least, most = min(least, float64(r.Low)), max(most, float64(r.High))
	}
	x := func(ratio Number) float64 {
		return math.Round(ratioLeft + math.Log(float64(ratio)/least)/math.Log(most/least)*(ratioRight-ratioLeft))
	}
	p := intervals{Height: float64(ratioTop + ratioRow*len(ratios))}
	for at := roundStep(least); at <= most; at = roundStep(1.1 * at) {
		p.Across = append(p.Across, tick{x(Number(at)), fmt.Sprintf("%.3g×", at)})
	}
	for i, r := range ratios {
		p.Rows = append(p.Rows, interval{r, float64(ratioTop + ratioRow*i), x(r.Value), x(r.Low), x(r.High), x(Number(r.Limit))})
	}
	return p
}

// roundStep returns the least of 1, 2 or 5 times a power of ten that is at least the given step.
func roundStep(step float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(step)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= step {
			return factor * power
		}
	}
	return 10 * power
}
