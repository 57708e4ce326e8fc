package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"heatsink/internal/lab/report"
)

// suites name lists of cases.
var suites = map[string]string{
	"openings":   "no-surge packed twice retries warm+packed fixed+packed small-table large-items+packed huge-items sudden shifting crammed costly",
	"neighbours": "neighbour/over-budget neighbour/regulars neighbour/burst neighbour/costly neighbour/costly+rich neighbour/invalid neighbour/huge neighbour/batches neighbour/scans neighbour/scans+rich",
	"failovers":  "failover/crash failover/pause failover/cut failover/pool failover/pool+pause",
}

// Suite is the command that runs many cases, and ends with a line for each.
type Suite struct {
	Cases   []string `arg:"" help:"Each is [BENCHMARK/]PRESET[+PRESET...], or the name of a list above." default:"openings"`
	Clients []string `help:"Run each with connections of its own, as game servers with an SDK, or both ways." enum:"own,sdk" default:"own,sdk"`
	Runs    int      `help:"How many runs each case pools." default:"3"`
	Full    bool     `help:"Give tournaments their full timing, and not that of the preset quick."`
	With    string   `help:"More flags for every case, such as --with='--binary=old/heatsink --baseline-every=0'." placeholder:"FLAGS"`
	Reports string   `help:"Write each case's report into this folder, as HTML and as JSON." type:"path" placeholder:"DIR"`
	Parts   int      `help:"Deal the cases out to so many machines." default:"1"`
	Part    int      `help:"Which of them this is, counted from 0." placeholder:"I"`
}

// Help lists the suites.
func (*Suite) Help() string {
	text := "The benchmark is tournament unless another is named. In the last lines, ! marks a missed target, and ? one with not enough data. Lists of cases:\n\n"
	for name, cases := range inOrder(suites) {
		text += name + ": " + cases + "\n\n"
	}
	return text
}

// A suiteCase is a benchmark with its flags set.
type suiteCase struct {
	benchmark
	command, name string
}

// Run goes on after a case that fails, and then fails itself.
func (s *Suite) Run(ctx context.Context, cli *kong.Context, subject Subject) error {
	cases, err := s.parse()
	if err == nil && s.Reports != "" {
		err = os.MkdirAll(s.Reports, 0o755)
	}
	if err != nil {
		return err
	}
	var summary report.Summary
	for i, c := range cases {
		if i%s.Parts != s.Part || ctx.Err() != nil {
			continue
		}
		fmt.Fprintf(cli.Stdout, "\n== %s %s\n", c.command, c.name)
		r, failure := measure(ctx, cli, subject, c.command, c.benchmark)
		summary.Add(c.name, r, failure)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s %s: %w", c.command, c.name, failure))
		}
	}
	fmt.Fprint(cli.Stdout, "\n", summary.String())
	return err
}

// parse checks every case before any is run.
func (s *Suite) parse() (cases []suiteCase, err error) {
	if s.Part < 0 || s.Part >= s.Parts {
		return nil, errors.New("--part must be from 0 to one less than --parts")
	}
	for _, given := range s.Cases {
		for spec := range strings.FieldsSeq(cmp.Or(suites[given], given)) {
			for _, clients := range s.Clients {
				c, err := s.parseCase(spec + map[string]string{"sdk": "+sdk"}[clients])
				if err != nil {
					return nil, fmt.Errorf("%s: %w", spec, err)
				}
				cases = append(cases, c)
			}
		}
	}
	return cases, nil
}

func (s *Suite) parseCase(spec string) (c suiteCase, err error) {
	var named bool
	if c.command, c.name, named = strings.Cut(spec, "/"); !named {
		c.command, c.name = "tournament", spec
	}
	chosen := strings.Split(c.name, "+")
	if c.command == "tournament" && !s.Full {
		chosen = slices.Insert(chosen, 0, "quick")
	}
	args := []string{c.command, "--preset=" + strings.Join(chosen, ","), fmt.Sprint("--runs=", s.Runs)}
	if s.Reports != "" {
		path := filepath.Join(s.Reports, c.command+"-"+c.name)
		args = append(args, "--html="+path+".html", "--json="+path+".json")
	}
	commands := new(Commands)
	if c.benchmark = commands.byName(c.command); c.benchmark == nil {
		return c, fmt.Errorf("there is no benchmark %q", c.command)
	}
	if _, err := kong.Must(commands).Parse(append(args, strings.Fields(s.With)...)); err != nil {
		return c, err
	}
	return c, cmp.Or(c.flags().checkShared(), c.check())
}
