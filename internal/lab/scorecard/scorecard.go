// Package scorecard plays many shapes of surge in the simulation, and says what each did to bystanders and to hot keys.
//
// A rule that mends one shape often harms another, so a change to the rules of fairness is judged by all of them,
// on seeds that it wasn't tuned on. journal/scorecard.md has the baseline.
package scorecard

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/lab/sim"
)

// Config says what to play, and what to do with the result.
type Config struct {
	Seeds    int                `default:"5" help:"How many seeds of each shape to play."`
	First    uint64             `help:"The first seed. By default a fresh one."`
	Shapes   *regexp.Regexp     `placeholder:"REGEXP" help:"Only the shapes whose names match."`
	Announce []sim.Announcement `default:"none,right" enum:"none,right,listed,half,wide" help:"What the table's owner announces, with a table for each: none; the right keys, by a prefix; those keys listed, and so spread; half of them; or a wide set, with three in four of the bystanders, who are then left out of the figures."`
	Budget   float64            `placeholder:"UNITS" help:"Play the shapes at a ceiling of 10,000, and multiplied to about this budget. By default they are small, with a ceiling of 500."`
	Clients  sim.Clients        `default:"separate" enum:"separate,pooled,unpooled" help:"Who sends the requests: a connection for each; game servers with an SDK's retries and a pool of 50 connections; or those with no limit on their connections."`
	Save     string             `type:"path" placeholder:"FILE" help:"Save the scores, for a later --compare."`
	Compare  string             `type:"existingfile" placeholder:"FILE" help:"Play the seeds, budget and clients of this saved run, and show what has changed."`
}

// A Card holds the scores of one run.
type Card struct {
	First   uint64
	Seeds   int
	Budget  float64
	Clients sim.Clients
	Rows    []Row
}

// A Row is one shape's score under one announcement.
type Row struct {
	Shape    string
	Announce sim.Announcement
	Score
}

// Run plays the shapes on all the cores that it may use, and prints the card. It fails if a run broke a promise of safety or a limit.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	debug.SetGCPercent(400) // the runs keep little and allocate much
	card, before := Card{First: cmp.Or(cfg.First, 1000+rand.Uint64N(1e6)), Seeds: cfg.Seeds, Budget: cfg.Budget, Clients: cfg.Clients}, Card{}
	if cfg.Compare != "" {
		if err := before.load(cfg.Compare); err != nil {
			return err
		}
		card.First, card.Seeds, card.Budget, card.Clients = before.First, before.Seeds, before.Budget, before.Clients
	}
	var shapes []sim.Opening
	all := sim.Shapes()
	if card.Budget > 0 {
		all = sim.ShapesAt(card.Budget)
	}
	for _, announcement := range cfg.Announce {
		for _, shape := range all {
			if cfg.Shapes == nil || cfg.Shapes.MatchString(shape.Name) {
				shape.Scenario = card.Clients.Send(shape.Scenario)
				shape.Announce = announcement
				shapes = append(shapes, shape)
			}
		}
	}
	if len(shapes) == 0 || card.Seeds < 1 {
		return errors.New("there is nothing to play: check --shapes and --seeds")
	}
	broken := card.play(ctx, shapes)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	card.print(out, before)
	if cfg.Save != "" {
		return errors.Join(broken, card.save(cfg.Save))
	}
	return broken
}

// play fills in the card's rows. The error names the runs that broke a promise.
func (c *Card) play(ctx context.Context, shapes []sim.Opening) error {
	var (
		runs    errgroup.Group
		mu      sync.Mutex
		tallies = make([]tally, len(shapes))
		broken  []error
	)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for n := 0; n < c.Seeds*len(shapes) && ctx.Err() == nil; n++ {
		runs.Go(func() error {
			i := n / c.Seeds
			s := shapes[i].Scenario
			s.Seed = c.First + uint64(n%c.Seeds)
			r := sim.Observe(s)
			mu.Lock()
			defer mu.Unlock()
			tallies[i].add(r)
			for _, promise := range brokenPromises(r) {
				broken = append(broken, fmt.Errorf("%s, announcing %s, seed %d, broke the promise that %s", shapes[i].Name, s.Announce, s.Seed, promise))
			}
			return nil
		})
	}
	_ = runs.Wait() // no run returns an error
	for i, shape := range shapes {
		c.Rows = append(c.Rows, Row{shape.Name, shape.Announce, tallies[i].score()})
	}
	return errors.Join(broken...)
}

func (c *Card) find(like Row) (Row, bool) {
	i := slices.IndexFunc(c.Rows, func(r Row) bool { return r.Shape == like.Shape && cmp.Or(r.Announce, sim.Unannounced) == like.Announce })
	if i < 0 {
		return Row{}, false
	}
	return c.Rows[i], true
}

func (c *Card) load(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, c); err != nil {
		return fmt.Errorf("%s is not a saved scorecard: %w", path, err)
	}
	return nil
}

func (c *Card) save(path string) error {
	text, err := json.MarshalIndent(c, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}
