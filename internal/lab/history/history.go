// Package history records what clients send and get, and checks the record
// against the promises in docs/promises.md. It knows nothing of how the store works.
//
// The workload is shaped so that answers give themselves away. Every write has a
// number of its own. An item holds the list of the writes made to it since it was
// last overwritten, and a counter. Every write returns the item as it was before.
// So a value names the writes that made it, and an answered write names its
// predecessor, which keeps checking close to linear even on one very hot key.
// A transaction gives its one number to all of its writes (transactions.go, serialize.go).
package history

import (
	"cmp"
	"fmt"
	"time"
)

// A History is everything that clients saw in one run. Times are read from one
// monotonic clock, which no fault touches.
type History struct {
	Seed     uint64
	Ceiling  int               // units a second for one partition; 0 leaves it unchecked
	Budgets  map[string]Budget // by table; a table without one is unchecked
	Faults   []Fault
	Outages  []Outage  `json:",omitempty"`
	Streams  []Stream  `json:",omitempty"`
	Attempts []Attempt `json:",omitempty"`
}

// A Budget is a table's units a second.
type Budget struct {
	Read, Write int
	// SharedReads says that one read may answer many clients. No client can tell how many were made,
	// so only the table's writes are held to the ceiling. Every reader is still held to the budget.
	SharedReads bool `json:",omitempty"`
	// CombinedWrites says that many writes may share a log entry, whose size no client can tell. They are then held only to the budget.
	CombinedWrites bool `json:",omitempty"`
}

// A Fault is something done to the cluster, from its start until it was undone.
type Fault struct {
	Kind     string
	Targets  []string `json:",omitempty"` // a router is named as in Attempt.Router
	From, To time.Duration
	// Itemized says that all that the fault did is among the Outages. If not, it may have touched anything.
	Itemized bool `json:",omitempty"`
}

// An Outage is a time for which a process was dead, paused or not yet ready again, or a link was cut.
// A router is named as in Attempt.Router, and a node as in Attempt.Replicas.
type Outage struct {
	Of       string
	CutFrom  string `json:",omitempty"` // if set, only the link between the two was out, in one direction or both
	From, To time.Duration
}

// A Kind says what a request does to its item.
type Kind string

// The kinds of request.
const (
	StrongRead   Kind = "strong-read"
	EventualRead Kind = "eventual-read"
	// BackupRead is what a backup holds of the item. It is sent when the backup is asked for, and ends when that is available.
	BackupRead Kind = "backup-read"
	Append     Kind = "append" // adds itself to the list, and one to the counter
	Reset      Kind = "reset"  // leaves only itself in the list, and adds one to the counter
	Put        Kind = "put"    // replaces the item with one that lists only itself
	Delete     Kind = "delete"

	// These two have Parts in place of a table and a key.
	TransactRead  Kind = "transact-read"
	TransactWrite Kind = "transact-write"
	// ConditionCheck is a part of a TransactWrite that has an IfLast, and changes nothing.
	ConditionCheck Kind = "condition-check"
)

// Writes reports whether the kind is sent under a request ID, to take effect at most once.
func (k Kind) Writes() bool {
	return k != StrongRead && k != EventualRead && k != BackupRead && k != TransactRead
}

// A Request is what a client wants done. All attempts at it share a request ID.
type Request struct {
	Op         uint64 // unique in the history, and not zero
	Table, Key string
	Kind       Kind
	IfLast     uint64 `json:",omitempty"` // if not zero, the condition that this write, which the client has seen, ends the list
	Bystander  bool   `json:",omitempty"` // the key is never busy
	Parts      []Part `json:",omitempty"` // of a transaction
	Audit      bool   `json:",omitempty"` // it is a TransactRead of all the items among which gold moves, so theirs adds up to zero
	Backup     uint64 `json:",omitempty"` // the same in all BackupReads of one backup, or of one set
}

// An Outcome is how one attempt ended.
type Outcome string

// The first six outcomes are the answers that the interface allows to a sound request.
const (
	Done            Outcome = "done"
	ConditionFailed Outcome = "condition-failed"
	Conflicted      Outcome = "conflicted" // a transaction was cancelled, but not by a condition, so a retry may succeed
	Throttled       Outcome = "throttled"
	Unavailable     Outcome = "unavailable"
	Unknown         Outcome = "unknown"
	Unsent          Outcome = "unsent"     // no connection could be made
	Unanswered      Outcome = "unanswered" // the connection broke, or the client gave up
	Malformed       Outcome = "malformed"  // any other answer
)

// Decided reports whether the attempt was admitted and returned its result.
func (o Outcome) Decided() bool { return o == Done || o == ConditionFailed }

// Harmless reports whether the attempt is promised to have no effect, ever.
func (o Outcome) Harmless() bool { return o.refused() || o == Unsent }

func (o Outcome) refused() bool { return o == Throttled || o == Unavailable || o == Conflicted }

// A Value is an item's content. The zero Value is no item.
type Value struct {
	List  []uint64 `json:",omitempty"`
	Count uint64   `json:",omitempty"`
	Gold  int64    `json:",omitempty"` // only transactions move it, and it may be negative
}

// Last returns the write that made the value, or zero if there is no item.
func (v Value) Last() uint64 { return last(v.List) }

func last(list []uint64) uint64 {
	if len(list) == 0 {
		return 0
	}
	return list[len(list)-1]
}

// An Attempt is one sending of a request, and what came of it.
type Attempt struct {
	Request
	Client      string `json:",omitempty"`
	Router      string `json:",omitempty"`
	Direct      bool   `json:",omitempty"` // it went straight to a node, as only a simulation's can, and so had no router to keep its promises
	HungUp      bool   `json:",omitempty"` // it is Unanswered because its client would not wait
	Sent, Ended time.Duration
	Connecting  time.Duration `json:",omitempty"` // how much of that time went in getting a new connection
	Outcome     Outcome
	Detail      string `json:",omitempty"` // the reason for a refusal, or what was wrong
	Partition   string `json:",omitempty"`
	Units       int    `json:",omitempty"` // what a decided attempt cost, if more than one
	Saw         Value  `json:",omitzero"`  // what a read returned, or a write found
	// Results has one for each part of a TransactRead that is Done, or of a TransactWrite whose condition failed.
	Results []Result `json:",omitempty"`
	// Replicas are the nodes that held the key at about that time. They are looked up only for a bystander that was refused.
	Replicas []string `json:",omitempty"`
	// Groups are the same nodes, as each description of its partition listed them. No majority is counted across two.
	Groups [][]string `json:",omitempty"`
	// Former are its groups of Settling before. They are judged only by outages that were under way then.
	Former [][]string `json:",omitempty"`

	whole *Attempt // the transaction, if this is one item's view of it
}

// RefusedBystander reports whether the attempt needs an excuse.
func (a *Attempt) RefusedBystander() bool { return a.Bystander && a.Outcome.refused() }

func (a *Attempt) String() string {
	if t := cmp.Or(a.whole, a); t.Parts != nil {
		return fmt.Sprintf("op %d (%s of %v, %v to %v, %s)", t.Op, t.Kind, t.Parts, t.Sent, t.Ended, t.Outcome)
	}
	return fmt.Sprintf("op %d (%s of %s/%s, %v to %v, %s)", a.Op, a.Kind, a.Table, a.Key, a.Sent, a.Ended, a.Outcome)
}
