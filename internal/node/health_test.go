package node

import (
	"reflect"
	"testing"
	"time"

	"heatsink/internal/node/shard"
	"heatsink/internal/sys/stall"
	"heatsink/internal/sys/wait"
)

func TestSlowSyncsExcuseAWriterButNotAReadThatHangs(t *testing.T) {
	reads, writer := new(stall.Calls), new(stall.Activity)
	stallsSoon := func() (stalled bool) {
		for range 8 {
			stalled = lookForStall(reads, []*stall.Activity{writer}, true, false)
		}
		return stalled
	}
	if writer.Begin(); stallsSoon() {
		t.Error("a commit that waits for one slow sync after another was taken for a stall")
	}
	if reads.Begin(); !stallsSoon() {
		t.Error("a read that hangs went unnoticed")
	}
}

func TestANodeWhoseShardIsStarvedHandsOver(t *testing.T) {
	c := newTrio(t)
	starved := c.nodes[0]
	c.handTo(starved)
	// Each turn is too short to pass for a stall, and pings are answered throughout.
	inbox := starved.workerOf(testTable).inbox
	var dawdle func(time.Duration)
	dawdle = func(time.Duration) {
		if wait.For(t.Context(), time.Second) {
			inbox.post(dawdle)
		}
	}
	inbox.post(dawdle)
	c.eventually("it knows that it is slow", func() bool { return starved.currentConditions().Slow })
	c.eventually("another leads", func() bool { return c.status(c.nodes[1]).GetLeading() || c.status(c.nodes[2]).GetLeading() })
}

// The turn gets on, and so is no stall, but it doesn't end.
func TestANodeWhoseShardGetsNoFurtherTurnLosesItsLeaders(t *testing.T) {
	c := newTrio(t)
	c.handTo(c.nodes[0])
	w := c.nodes[0].workerOf(testTable)
	w.inbox.post(func(time.Duration) {
		for wait.For(t.Context(), 10*time.Millisecond) {
			w.Progress()
		}
	})
	c.eventually("another leads", func() bool { return c.status(c.nodes[1]).GetLeading() || c.status(c.nodes[2]).GetLeading() })
}

// One that is left out makes a metric that is always zero.
func TestEveryFigureOfAShardIsAddedUp(t *testing.T) {
	var setToOne func(reflect.Value)
	setToOne = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Struct:
			for i := range v.NumField() {
				setToOne(v.Field(i))
			}
		case reflect.Array:
			for i := range v.Len() {
				setToOne(v.Index(i))
			}
		default:
			v.Set(reflect.ValueOf(1).Convert(v.Type()))
		}
	}
	var ones, sum shard.Stats
	setToOne(reflect.ValueOf(&ones).Elem())
	if addStats(&sum, ones); sum != ones {
		t.Errorf("the zeros are left out: %+v", sum)
	}
}
