package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
)

//go:embed page.html
var pageSource string

var page = template.Must(template.New("page").Funcs(template.FuncMap{"plot": newPlot}).Parse(pageSource))

// WriteHTML writes the whole report as one page, which needs no script and no other file.
func (r *Report) WriteHTML(w io.Writer) error { return page.Execute(w, r) }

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
