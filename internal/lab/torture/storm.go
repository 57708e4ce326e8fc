package torture

import (
	"errors"
	"slices"

	"heatsink/internal/cli/cluster"
)

// stormBlows is how many changes a storm makes, a fraction of a second apart.
const stormBlows = 25

// storm lets faults overlap. Nodes die, freeze, lose links and come back faster than
// the cluster can settle, so that elections, splits, moves and catching up are all interrupted.
func storm(e *episode) (err error) {
	var dead, paused []member
	without := func(members []member, m member) []member {
		return slices.DeleteFunc(members, func(other member) bool { return other == m })
	}
	for range stormBlows {
		m, other, blow := e.any(cluster.Node), e.any(cluster.Node), e.rng.IntN(5)
		switch {
		case slices.Contains(dead, m):
			dead, err = without(dead, m), errors.Join(err, e.Up(m))
		case slices.Contains(paused, m):
			paused = without(paused, m)
			e.Resume(m)
		case blow == 0:
			dead = append(dead, m)
			e.Down(m)
		case blow == 1:
			paused = append(paused, m)
			e.Pause(m)
		case blow == 2:
			e.Down(m)
			err = errors.Join(err, e.Up(m))
		case blow == 3:
			e.Silence([]member{m}, []member{other})
		default:
			e.Heal()
		}
		e.wait(0, 500)
	}
	e.Heal()
	for _, m := range paused {
		e.Resume(m)
	}
	return errors.Join(err, e.Up(dead...))
}

// oldDiskInAStorm takes a node back to before one storm, and makes it catch up in another.
func oldDiskInAStorm(e *episode) error {
	var restore func() error
	e.freeze(func() { restore = backUp(e, e.leader) }, e.leader)
	if err := storm(e); err != nil {
		return err
	}
	e.Down(e.leader)
	defer e.Refilling(e.leader)()
	if err := errors.Join(restore(), e.Up(e.leader)); err != nil {
		return err
	}
	return errors.Join(storm(e), e.whole())
}
