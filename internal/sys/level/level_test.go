package level

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/rpc/wire"
)

func TestAGateOnlyRises(t *testing.T) {
	g := NewGate(0)
	if g.Allows(Newest) {
		t.Error("before it has heard of a level, it allows the newest")
	}
	select {
	case <-g.Reached(Newest):
		t.Error("it has reached the newest level already")
	default:
	}
	var raising sync.WaitGroup
	for range 8 {
		raising.Go(func() { _ = errors.Join(g.Raise(Newest), g.Raise(Oldest)) })
	}
	raising.Wait()
	<-g.Reached(Newest)
	if err := g.Raise(Newest + 1); !errors.Is(err, ErrUnknown) || g.Level() != Newest {
		t.Errorf("it is at level %d: %v", g.Level(), err)
	}
}

func TestProcessesMeetUnlessOneIsTooOld(t *testing.T) {
	for _, c := range []struct {
		ours, theirs, theirNewest, after Level
		ok                               bool
	}{
		{Oldest, Oldest, Oldest, Oldest, true},
		{Oldest, Oldest, Newest + 1, Oldest, true},
		{Oldest, Newest, Newest, Newest, true},
		{Newest, 0, Newest, Newest, true},
		{0, Oldest - 1, Oldest, 0, false},
		{0, 0, Oldest - 1, 0, false},
		{Oldest, Oldest - 1, Oldest, Oldest, false},
		{Newest, Oldest, Oldest, Newest, false},
		{Oldest, Newest + 1, Newest + 1, Oldest, false},
	} {
		g := NewGate(c.ours)
		if err := g.Meet(c.theirs, c.theirNewest); (err == nil) != c.ok || g.Level() != c.after {
			t.Errorf("%+v: at level %d: %v", c, g.Level(), err)
		}
	}
}

func TestALevelBelowTheOldestIsNoneIfStoredAndAnObstacleIfHeard(t *testing.T) {
	g := NewGate(Oldest - 1)
	if g.Level() != 0 {
		t.Errorf("it is at level %d", g.Level())
	}
	if err := g.MayJoin(Oldest - 1); !strings.Contains(fmt.Sprint(err), "release 0.4 and run \"heatsink upgrade --finish\"") {
		t.Errorf("it may join: %v", err)
	}
	if err := errors.Join(g.MayJoin(0), g.MayJoin(Oldest), NewGate(Oldest).MayJoin(Oldest-1)); err != nil {
		t.Error(err)
	}
}

func with[M proto.Message](m M, number protowire.Number) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
	return m
}

func write(c *wire.Change) *wire.Command {
	return &wire.Command{Proposal: 7, ClockMs: 1 << 30, Kind: &wire.Command_Write{Write: &wire.WriteCommand{
		Hash: 1 << 60, Key: []byte("player-1"), Change: c, RequestId: make([]byte, 16), Digest: 9, Units: 1, SignedMs: 1 << 40,
	}}}
}

func TestWhatIsUnknownIsFoundAtAnyDepth(t *testing.T) {
	for name, c := range map[string]struct {
		m     Message
		known bool
	}{
		"a write":               {write(&wire.Change{Row: []byte{0xff, 0xff}}), true},
		"a reserved field":      {with(&wire.PartitionState{}, 8), true},
		"a kind of command":     {with(&wire.Command{}, 999), false},
		"a gap among fields":    {with(&wire.Command{}, 99), false},
		"a field of a change":   {write(with(&wire.Change{}, 999)), false},
		"a field in a list":     {&wire.SplitCommand{Pieces: []*wire.Descriptor{{}, with(&wire.Descriptor{}, 999)}}, false},
		"a step of a merge":     {&wire.MergeCommand{Step: 99}, false},
		"a field beside a map":  {with(&wire.Table{Tags: map[string]string{"a": "b"}}, 999), false},
		"a map of known things": {&wire.Table{Tags: map[string]string{"a": "b"}}, true},
	} {
		data, _ := proto.Marshal(c.m)
		got := c.m.ProtoReflect().New().Interface().(Message)
		if err := Unmarshal(data, got); c.known && (err != nil || !proto.Equal(got, c.m)) || !c.known && !errors.Is(err, ErrUnknown) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFieldOfALaterLevelIsNotPermitted(t *testing.T) {
	was := introduced[Newest]
	introduced[Newest] = []string{"Change.expiry", "MergeCommand.ABORT"}
	schemas.Clear()
	t.Cleanup(func() { introduced[Newest] = was; schemas.Clear() })
	for m, needs := range map[*wire.Command]Level{
		write(&wire.Change{OldSize: 1}): Oldest,
		write(&wire.Change{Expiry: 1}):  Newest,
		{Kind: &wire.Command_Merge{Merge: &wire.MergeCommand{Step: wire.MergeCommand_ABORT}}}: Newest,
	} {
		data, _ := m.MarshalVT()
		for _, at := range []Level{0, Oldest, Newest} {
			if err := NewGate(at).Permits(data, m); (err == nil) != (needs <= max(at, Oldest)) {
				t.Errorf("%v at level %d: %v", m, at, err)
			}
		}
	}
}

func BenchmarkKnown(b *testing.B) {
	cmd := write(&wire.Change{Row: make([]byte, 200), OldSize: 200})
	data, _ := cmd.MarshalVT()
	for b.Loop() {
		if err := Known(data, cmd); err != nil {
			b.Fatal(err)
		}
	}
}
