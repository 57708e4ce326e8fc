package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// Phases are the timing of a run that compares a surge with the calm before it.
type Phases struct {
	WarmUp time.Duration `group:"Timing" help:"Calm traffic that isn't measured." default:"${warmup=4s}"`
	Calm   time.Duration `group:"Timing" help:"Calm traffic that is." default:"${calm=10s}"`
	Surge  time.Duration `group:"Timing" help:"Length of the surge, any ramp included." default:"${surge=12s}"`
}

func (p *Phases) surgeAt() time.Duration { return p.WarmUp + p.Calm }
func (p *Phases) end() time.Duration     { return p.surgeAt() + p.Surge }
func (p *Phases) calm() window           { return window{p.WarmUp, p.surgeAt()} }
func (p *Phases) surge() window          { return window{p.surgeAt(), p.end()} }

// step returns a rate that holds throughout the surge, and only then.
func (p *Phases) step(rate float64) load.Ramp {
	return load.Ramp{{At: p.surgeAt()}, {At: p.surgeAt(), Rate: rate}, {At: p.end(), Rate: rate}, {At: p.end()}}
}

func (p *Phases) marks() []report.Mark {
	return []report.Mark{{Second: p.WarmUp.Seconds(), Label: "calm"}, {Second: p.surgeAt().Seconds(), Label: "surge"}}
}

// Baselines are runs in which the surge never comes. They show how much two windows differ by themselves.
type Baselines struct {
	BaselineEvery int `group:"Timing" help:"After so many runs, have one with no surge; 0 has none." default:"2" placeholder:"N"`
}

// A round is one of a series of runs.
type round struct {
	name     string
	baseline bool
}

// interleave returns so many rounds with a surge, and the baselines among them.
func (b Baselines) interleave(noun string, surges int) (rounds []round) {
	for i := 1; i <= surges; i++ {
		rounds = append(rounds, round{name: fmt.Sprintf("%s %d", noun, i)})
		if b.BaselineEvery > 0 && i%b.BaselineEvery == 0 {
			rounds = append(rounds, round{fmt.Sprintf("baseline %d", i/b.BaselineEvery), true})
		}
	}
	return rounds
}

// withSurge leaves out the baselines.
func withSurge[T interface{ isBaseline() bool }](runs []T) []T {
	return slices.DeleteFunc(slices.Clone(runs), T.isBaseline)
}

// playSeries plays the rounds back to back. All are prepared first, so that their tables, each with its own budget,
// can be filled at once. Prepare returns a round's trial, and the tables that it has created.
func (r *rig) playSeries(ctx context.Context, rounds []round, prepare func(round) (*trial, []client.Table, error), play func(*trial) error) error {
	var trials []*trial
	var created []client.Table
	for _, round := range rounds {
		t, tables, err := prepare(round)
		if err != nil {
			return err
		}
		trials, created = append(trials, t), append(created, tables...)
	}
	if err := r.fillTrials(ctx, trials...); err != nil {
		return err
	}
	for _, t := range trials {
		if err := play(t); err != nil {
			return err
		}
	}
	return r.deleteTables(ctx, created)
}
