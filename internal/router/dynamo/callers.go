package dynamo

import (
	"cmp"
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/lane"
	"heatsink/internal/rpc/wire"
)

// No table's budget pays for a call that isn't for items, so each access key may have only so many in hand at a router.
const (
	// callsInHand is of one kind of call. Most of that time it waits for control.
	callsInHand = 64
	// tablesInHand is for making and deleting tables. Tools do that by the thousand, and each call waits for nodes as well.
	tablesInHand = 512
	// surveysInHand is for the kinds that go through all of a table's partitions, which takes milliseconds of CPU.
	surveysInHand = 8
	// loadsInHand is for requests that wait to learn of a table. It is a quarter of the names that a router can be asking for.
	loadsInHand = 1024
	// So many more may wait, for so long. A tool with many connections is slowed, and not refused.
	callsWaiting, callWait = 4096, 5 * time.Second
	// callersBytes is for the large bodies of all of a key's calls, waiting or in hand, since those can't be evicted.
	callersBytes = 2 * maxBody
)

// inHand has the kinds of call for which the bound isn't callsInHand.
var inHand = map[string]int{
	dynamoDB + "CreateTable":        tablesInHand,
	dynamoDB + "DeleteTable":        tablesInHand,
	heatsink + "DescribePartitions": surveysInHand,
	heatsink + "LocateKeys":         surveysInHand,
	heatsink + "DescribeHeat":       surveysInHand,
}

var errCallerBusy = &refusal{reason: wire.Refusal_BUSY, detail: "This access key has too many such calls under way at this router"}

// callers keeps what each access key has under way, for as long as it has anything.
//
// Each kind of call has a lane of its own. So no flood holds up the call that revokes its key, even one made with that key.
type callers struct {
	mu   sync.Mutex
	byID map[string]*caller
}

type caller struct {
	calls, bytes int
	lanes        map[string]*lane.Lane // by kind
}

// enter returns once the key may make a call that holds so many bytes, or else refuses it. Leave is to follow the call.
func (cs *callers) enter(id, kind string, width, bytes int, giveUp time.Time) (leave func(), err error) {
	l := cs.add(id, kind, width, bytes)
	if l == nil {
		return nil, errCallerBusy
	}
	if !l.Enter(queue.Request{Cost: 1}, giveUp) {
		cs.remove(id, bytes)
		return nil, errCallerBusy
	}
	return func() {
		l.Leave()
		cs.remove(id, bytes)
	}, nil
}

// add counts a call and returns its lane, or returns nil if there is no room for its bytes.
func (cs *callers) add(id, kind string, width, bytes int) *lane.Lane {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.byID[id]
	if c == nil {
		c = &caller{lanes: map[string]*lane.Lane{}}
		cs.byID[id] = c
	} else if c.bytes+bytes > callersBytes {
		return nil
	}
	c.calls++
	c.bytes += bytes
	if c.lanes[kind] == nil {
		c.lanes[kind] = lane.New(width, callsWaiting)
	}
	return c.lanes[kind]
}

func (cs *callers) remove(id string, bytes int) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := cs.byID[id]
	c.calls--
	c.bytes -= bytes
	if c.calls == 0 {
		delete(cs.byID, id)
	}
}

// awaitTurn returns once the key may make a call that isn't for items. One that fails here has had no effect.
func (s *Server) awaitTurn(key *wire.AccessKey, target string, body []byte) (leave func(), err error) {
	width, bytes := cmp.Or(inHand[target], callsInHand), 0
	if cap(body) > quickBytes { // a smaller one is in its connection's own buffer
		bytes = cap(body)
	}
	leave, err = s.callers.enter(key.Id, target, width, bytes, time.Now().Add(callWait))
	if err != nil {
		return nil, err
	}
	if now := s.backend.KnownKey([]byte(key.Id)); now == nil || now.Secret != key.Secret { // it was revoked while the call waited
		leave()
		return nil, errNoSuchKey
	}
	return leave, nil
}

// loadTable waits for a table that the router may not know. Names can be made up freely, and each costs control a question.
func (s *Server) loadTable(id, name string, deadline time.Time) (Table, error) {
	leave, err := s.callers.enter(id, "tables", loadsInHand, 0, deadline)
	if err != nil {
		return nil, err
	}
	defer leave()
	return s.backend.Table(name, deadline)
}
