package controller

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// An Command is an operation for a node. Pass it back to Answer exactly once, unless it sets a directory.
type Command struct {
	Address string
	Op      *wire.AdminOp
	then    callback
}

// A callback gets a command's result, which is nil if the node couldn't be reached.
type callback func(now time.Duration, result *wire.AdminResult)

func succeeded(result *wire.AdminResult) bool { return result.GetStatus() == wire.AdminResult_OK }

// Work is what the parts want the owner to do, in this order.
type Work struct {
	Records     map[string][]byte // to commit together; nil deletes
	Commands    []Command
	Settled     []uint64 // tables that have become active, or are gone
	JobsChanged bool     // a job on a backup has begun, or reached another stage
}

type message interface {
	MarshalVT() ([]byte, error)
	SizeVT() int
}

// An outbox gathers what the controller's parts want done, until the next Flush.
// A record is encoded only then, so one that changes many times is written once.
type outbox struct {
	dirty       map[string]message // nil deletes
	commands    []Command
	settled     []uint64
	jobsChanged bool
	copies      int                // during weigh: bytes that nodes must store because of those records
	weighing    map[string]message // the records put during weigh; otherwise nil
}

func (o *outbox) put(key string, m message) {
	if o.dirty == nil {
		o.dirty = map[string]message{}
	}
	o.dirty[key] = m
	if o.weighing != nil {
		o.weighing[key] = m
	}
}

// weigh returns the size of the records that f changes.
// The keyring weighs nothing, since any key that can change it could make itself another to go on with.
func (o *outbox) weigh(f func()) (bytes int) {
	o.weighing, o.copies = map[string]message{}, 0
	f()
	bytes = o.copies
	delete(o.weighing, keyringKey)
	for key, m := range o.weighing {
		bytes += len(key)
		if m != nil {
			bytes += m.SizeVT()
		}
	}
	o.weighing = nil
	return bytes
}

// weighCopies counts a table's description once for each partition that is to log it. Its record in the catalog counts for the first.
func (o *outbox) weighCopies(t *table) {
	o.copies += len(t.Settings.Description) * (t.partitions.Len() - 1)
}

func (o *outbox) delete(key string) { o.put(key, nil) }

func (o *outbox) send(address string, op *wire.AdminOp, then callback) {
	o.commands = append(o.commands, Command{address, op, then})
}

func (o *outbox) settle(table uint64) { o.settled = append(o.settled, table) }

func (o *outbox) take() Work {
	out := Work{Records: make(map[string][]byte, len(o.dirty)), Commands: o.commands, Settled: o.settled, JobsChanged: o.jobsChanged}
	for key, m := range o.dirty {
		if out.Records[key] = nil; m != nil {
			out.Records[key], _ = m.MarshalVT() // generated code, which can't fail
		}
	}
	*o = outbox{}
	return out
}
