package replica

import (
	"testing"
	"time"
)

func TestTheClockKeepsTimeWhileEntriesApply(t *testing.T) {
	var c partitionClock
	var proposed time.Duration
	for now := time.Second; now <= time.Hour; now += time.Second { // each entry applies as the next is proposed
		applied := proposed
		proposed = c.read(now)
		c.observe(now, applied, true)
	}
	c.observe(time.Hour, proposed, false)
	if got := c.read(2 * time.Hour); got != 2*time.Hour {
		t.Errorf("after a busy hour and an idle one it reads %v", got)
	}
}

func TestTheClockWaitsForTheOldestEntry(t *testing.T) {
	var c partitionClock
	first := c.read(time.Hour)
	c.observe(time.Hour, 0, true)
	second := c.read(time.Hour + 20*time.Second)
	c.observe(2*time.Hour, second, false) // both apply
	if got := c.read(2*time.Hour + time.Second); got != first+maxClockLead+time.Second {
		t.Errorf("a second after it applied, the first entry is %v old", got-first)
	}
}

func TestTheClockIsNeverBehindTheLog(t *testing.T) {
	c := partitionClock{at: time.Minute}
	c.observe(time.Minute, time.Hour, true)
	if got := c.read(time.Minute + time.Second); got != time.Hour+time.Second {
		t.Errorf("it reads %v", got)
	}
}
