package scorecard

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

var columns = []struct {
	title string
	cell  func(Score) string
}{
	{"bystanders", func(s Score) string { return strconv.Itoa(s.Requests) }},
	{"refused", func(s Score) string { return strconv.Itoa(s.Refused) }},
	{">100ms", func(s Score) string { return strconv.Itoa(s.Over100ms) }},
	{">1s", func(s Score) string { return strconv.Itoa(s.Over1s) }},
	{"calm p99", func(s Score) string { return inMs(s.CalmP99) }},
	{"p99", func(s Score) string { return inMs(s.P99) }},
	{"longest", func(s Score) string { return inMs(s.Longest) }},
	{"hot share", func(s Score) string { return fmt.Sprintf("%.0f%%", 100*s.HotShare) }},
	{"evenness", func(s Score) string { return fmt.Sprintf("%.2f", s.Evenness) }},
	{"hot wait", func(s Score) string { return inMs(s.HotWait) }},
	{"peak", func(s Score) string { return fmt.Sprintf("%.0f%%", 100*s.Peak) }},
}

func inMs(d time.Duration) string {
	if d < 10*time.Millisecond {
		return fmt.Sprintf("%.1f", 1000*d.Seconds())
	}
	return fmt.Sprint(d.Milliseconds())
}

// print writes a table for each announcement. Where the earlier card has another value, a cell shows both.
func (c *Card) print(out io.Writer, before Card) {
	fmt.Fprintf(out, "Seeds %d to %d. Times are in ms.\n", c.First, c.First+uint64(c.Seeds)-1)
	for rows := c.Rows; len(rows) > 0; {
		n := 1
		for n < len(rows) && rows[n].Announce == rows[0].Announce {
			n++
		}
		printTable(out, rows[:n], before)
		rows = rows[n:]
	}
}

func printTable(out io.Writer, rows []Row, before Card) {
	fmt.Fprintf(out, "\nAnnounced: %s\n\n", rows[0].Announce)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	line := func(cells ...string) { fmt.Fprintln(table, strings.Join(cells, "\t")+"\t") }
	titles := []string{"shape"}
	for _, column := range columns {
		titles = append(titles, column.title)
	}
	line(titles...)
	var is, was totals
	for _, row := range rows {
		old, known := before.find(row)
		if !known {
			old = row
		}
		cells := []string{row.Shape}
		for _, column := range columns {
			cells = append(cells, change(column.cell(old.Score), column.cell(row.Score)))
		}
		line(cells...)
		is.add(row.Score)
		was.add(old.Score)
	}
	_ = table.Flush() // as with all printing, there is nobody to tell
	fmt.Fprintf(out, "\nOf %d requests of bystanders, %s were refused, %s took over 100 ms and %s over 1 s. Of %d shapes, %s refused any, and %s had a p99 over 1.1 times calm.\n",
		is.requests, change(was.refused, is.refused), change(was.over100ms, is.over100ms), change(was.over1s, is.over1s),
		len(rows), change(was.refusing, is.refusing), change(was.slowed, is.slowed))
}

func change[T comparable](was, is T) string {
	if was == is {
		return fmt.Sprint(is)
	}
	return fmt.Sprintf("%v→%v", was, is)
}

type totals struct {
	requests, refused, over100ms, over1s int
	refusing, slowed                     int // shapes
}

func (t *totals) add(s Score) {
	t.requests += s.Requests
	t.refused += s.Refused
	t.over100ms += s.Over100ms
	t.over1s += s.Over1s
	t.refusing += min(1, s.Refused)
	if s.Slowed() {
		t.slowed++
	}
}
