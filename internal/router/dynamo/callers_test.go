package dynamo

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/lane"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

const (
	slowCall  = heatsink + "Slow"
	quickCall = heatsink + "Quick"
)

// openSlowDoor adds a call that says when it has begun, and ends when it is told to.
func openSlowDoor(t *testing.T) (d *door, began, end chan struct{}) {
	began, end = make(chan struct{}, 2*callsInHand), make(chan struct{})
	return openDoorWith(t, Config{}, func(s *Server) {
		Handle(s, Operation{slowCall, Anyone, false}, func(context.Context, Scope, *struct{}) (any, error) {
			began <- struct{}{}
			<-end
			return struct{}{}, nil
		})
		Handle(s, Operation{quickCall, Anyone, true}, func(context.Context, Scope, *struct{}) (any, error) { return struct{}{}, nil })
	}), began, end
}

func (d *door) awaitCalls(id string, calls int) {
	for cs, have := &d.server.callers, 0; have < calls; time.Sleep(time.Millisecond) {
		cs.mu.Lock()
		if c := cs.byID[id]; c != nil {
			have = c.calls
		}
		cs.mu.Unlock()
	}
}

func TestAKeysExcessCallsWaitAndHoldUpNoOthers(t *testing.T) {
	d, began, end := openSlowDoor(t)
	key := &wire.AccessKey{Tables: []string{"*"}}
	guest := d.as(key)
	var calls sync.WaitGroup
	for range callsInHand {
		calls.Go(func() { guest.call(slowCall, `{}`).is(`{}`) })
		<-began
	}
	guest.call(slowCall, `{}`).has("X-Heatsink-Refusal", "busy") // once it has waited
	guest.call(quickCall, `{}`).is(`{}`)
	calls.Go(func() { d.call(slowCall, `{}`).is(`{}`) })
	<-began

	// One that is waiting as its key is revoked is never made.
	calls.Go(func() { guest.call(slowCall, `{}`).fails(400, "UnrecognizedClientException", "") })
	d.awaitCalls(key.Id, callsInHand+1)
	d.with(func() { delete(d.keys, key.Id) })
	close(end)
	calls.Wait()
	d.server.callers.mu.Lock()
	defer d.server.callers.mu.Unlock()
	if len(began) > 0 || len(d.server.callers.byID) > 0 {
		t.Errorf("%d more calls were made, and %d callers are left", len(began), len(d.server.callers.byID))
	}
}

func TestAKeysCallsHoldOnlySoMuchMemory(t *testing.T) {
	d, began, end := openSlowDoor(t)
	const bodyBytes = 1 << 20
	padded := `{}` + strings.Repeat(" ", bodyBytes-2)
	var calls sync.WaitGroup
	for range callersBytes / bodyBytes {
		calls.Go(func() { d.call(slowCall, padded).is(`{}`) })
		<-began
	}
	d.call(quickCall, padded).has("X-Heatsink-Refusal", "busy") // and not unknown, though it is a change
	d.call(quickCall, `{}`).is(`{}`)
	d.as(&wire.AccessKey{}).call(quickCall, padded).is(`{}`)
	close(end)
	calls.Wait()
}

// Whoever knows a key's ID can have a body hashed, and only then is it found to be forged.
func TestForgedBodiesDoNotKeepATrustedClientFromItsTurn(t *testing.T) {
	const forgeries, bodyBytes = 8, 4 * quickBytes
	d := startDoor(t, Config{}, func(s *Server) { s.lanes.large = lane.New(1, forgeries*2*bodyBytes) })
	d.call("GetItem", getAnn).is(`{}`) // its connection is trusted from here on
	forger := *d
	forger.client, forger.signer = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, sigv4.NewSigner("root", "a guess")
	body := putWith(text(bodyBytes))

	// The lane is busy, and the forgeries fill its queue: one more is refused.
	d.server.lanes.large.Enter(queue.Request{}, time.Time{})
	answered := make(chan struct{}, forgeries+1)
	for range forgeries + 1 {
		go func() {
			forger.call("PutItem", body)
			answered <- struct{}{}
		}()
	}
	<-answered
	var honest sync.WaitGroup
	honest.Go(func() {
		d.call("PutItem", body).is(`{}`)
		answered <- struct{}{}
	})
	<-answered // somebody has had to make room
	d.server.lanes.large.Leave()
	for range forgeries {
		<-answered
	}
	honest.Wait()
}

// slowBags is a cluster whose table "bags" answers only once it is told to.
type slowBags struct {
	*fakeCluster
	sent, end chan struct{}
}

type slowTable struct {
	Table
	sent, end chan struct{}
}

func (s slowBags) Table(name string, deadline time.Time) (Table, error) {
	t, err := s.fakeCluster.Table(name, deadline)
	if name != "bags" {
		return t, err
	}
	return slowTable{t, s.sent, s.end}, err
}

func (s slowTable) Send(r *wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	s.sent <- struct{}{}
	go func() {
		<-s.end
		s.Table.Send(r, deadline, gone, answer)
	}()
}

// A body can't be evicted while its request waits for the cluster, so it would be the newcomer that is.
func TestAKeysPaddedWritesLeaveRoomForOthersLargeOnes(t *testing.T) {
	const bodyBytes, bodies = 1 << 20, 2 * callersBytes >> 20
	progress, end := make(chan struct{}, 2*bodies), make(chan struct{})
	d := openDoorWith(t, Config{}, func(s *Server) {
		s.http.Limits.Bodies = bodies * bodyBytes
		s.backend = slowBags{s.backend.(*fakeCluster), progress, end}
	})
	guest, put := d.as(&wire.AccessKey{Tables: []string{"bags"}, Write: true}), `{'TableName':'bags','Item':{'pk':{'S':'p'},'sk':{'N':'1'}}}`
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(end)
	for range bodies {
		calls.Go(func() {
			guest.call("PutItem", put+strings.Repeat(" ", bodyBytes-len(put)))
			progress <- struct{}{} // it may have been refused
		})
		<-progress
	}
	d.call("PutItem", putWith(text(300<<10))).is(`{}`)
}

func TestKeysThatTakeAllTheyCanLeaveRoomForBodiesAndGetItBack(t *testing.T) {
	const room, body = 1024, 2
	b := bodies{byKey: map[string]int64{}}
	takeAll := func(key string) (taken int64) {
		for b.take(key, body, room) {
			taken += body
		}
		return taken
	}
	first, second := takeAll("first"), takeAll("second")
	if first < room*7/8-body || second < (room-first)*7/8-body || !b.take("third", body, room) {
		t.Errorf("two keys took %d and %d of %d", first, second, room)
	}
	b.release("first", first)
	b.release("second", second)
	b.release("third", body)
	if len(b.byKey) > 0 || takeAll("first") != first {
		t.Error("memory that was released is still counted")
	}
}

func TestAnsweredAndRejectedBodiesNoLongerCountAgainstTheirKey(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.http.Limits.Bodies = 4 << 20 })
	for range 16 {
		d.call("PutItem", putWith(text(300<<10))).is(`{}`)
		d.call("PutItem", putWith(text(500<<10))) // too large an item
	}
}
