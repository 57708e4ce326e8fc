package routing

import "time"

// crowdedAt is how many times what is served the quiet tables must ask for. A span has only a few dozen calls, so less could be chance.
const crowdedAt = 1.25

// A census finds out whether the spare room in a standing line of ordinary calls is of any use.
//
// That room lets quiet tables wait out their bursts while a loud one is refused. It is counted in calls, and among hundreds of routers
// a stream carries so few that it holds a second's worth. If the quiet tables alone ask for more than is served, it only makes them all late.
type census struct {
	began         time.Duration  // the present span
	asked         map[uint64]int // in it, by table
	quiet, served int            // calls of the tables that aren't loud, and answers
	crowded       bool           // as the last span showed. It stays so until everybody is served
}

// arrive counts a call, whether or not it has to wait.
func (c *census) arrive(now time.Duration, table uint64) {
	if c.asked == nil || now-c.began >= standsAfter {
		crowded := float64(c.quiet) > crowdedAt*float64(c.served) || c.crowded && c.quiet > c.served
		*c = census{began: now, asked: map[uint64]int{}, crowded: crowded}
	}
	switch asked := c.asked[table]; {
	case asked == 0 && len(c.asked) >= longQueue:
		c.quiet++
	case asked < keptPlaces:
		c.asked[table], c.quiet = asked+1, c.quiet+1
	case asked == keptPlaces:
		c.asked[table], c.quiet = asked+1, c.quiet-asked
	}
}

func (c *census) loud(table uint64) bool { return c.asked[table] > keptPlaces }
