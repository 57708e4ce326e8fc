package terminal

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// A page is text with columns. Its first error is returned by Flush.
type page struct{ *tabwriter.Writer }

func newPage(out io.Writer) *page { return &page{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)} }

func (p *page) line(format string, args ...any) { fmt.Fprintf(p, format+"\n", args...) }

func (p *page) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = text(cell)
	}
	p.line("%s", strings.Join(texts, "\t"))
}

// size is a number of bytes.
type size int64

func text(cell any) string {
	switch c := cell.(type) {
	case string:
		return harmless(c)
	case []string:
		return harmless(strings.Join(c, ","))
	case float32, float64:
		return fmt.Sprintf("%.0f", c)
	case size:
		return humanize.IBytes(uint64(max(0, c)))
	case time.Time:
		return c.Format("2006-01-02 15:04:05 MST")
	}
	return fmt.Sprint(cell)
}

// harmless quotes text that a terminal would obey rather than show. Players choose the names of keys.
func harmless(s string) string {
	switch {
	case s == "":
		return "-"
	case strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) }):
		return strconv.Quote(s)
	}
	return s
}

func atSeconds(since1970 float64) time.Time { return time.UnixMilli(int64(since1970 * 1000)) }
