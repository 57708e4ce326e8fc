package flags

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestNoFlagIsHalfIgnored(t *testing.T) {
	for line, want := range map[string]string{
		"run --dir a --zone x --zone y --at k=1 --at l=2": "a [x y] map[k:1 l:2]",
		"run --dir a --dir b":                             "--dir is given twice",
		"--level 1 run --level=2":                         "--level is given twice",
		"run --json --json=false":                         "--json is given twice",
	} {
		var cli struct {
			Once
			Level int
			Run   struct {
				Dir  string
				JSON bool
				Zone []string
				At   map[string]int
			} `cmd:""`
		}
		_, err := kong.Must(&cli).Parse(strings.Fields(line))
		if got := fmt.Sprintln(err, cli.Run.Dir, cli.Run.Zone, cli.Run.At); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", line, got)
		}
	}
}

func TestAnAddedFlagReplacesAnEarlierOne(t *testing.T) {
	got := Override(strings.Fields("heatsink node --dir a --zone=x --cache 1 --quiet"), strings.Fields("--zone y --cache=2 --cache=3 --dirty"))
	if want := strings.Fields("heatsink node --dir a --quiet --zone y --cache=3 --dirty"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
