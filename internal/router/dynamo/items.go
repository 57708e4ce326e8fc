package dynamo

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// maxRequestID bounds an ID, which is stored with the write. A UUID takes 36 bytes.
const maxRequestID = 128

// errTableGone means that the table was deleted, and that the call had no effect.
var errTableGone = errors.New("the table was deleted")

// forItems runs a call for items. If its table turns out to be deleted, the name
// may already belong to another, so the call is made once more.
func (c *call) forItems(answer func(*call) error) error {
	for range 2 {
		if err := c.params.Read(c.body); err != nil {
			return err
		}
		err := answer(c)
		if _, invalid := err.(item.Invalid); invalid {
			return cmp.Or(request.CheckShapes(c.body), err)
		}
		if err != errTableGone {
			return err
		}
		c.out = c.out[:0]
	}
	return errNoTable
}

// A table is one that a call may use.
type table struct {
	Table
	name   string
	schema item.Schema
	seed   keyspace.Seed
}

func (c *call) open(name string, right Right) (table, error) {
	if err := authorize(c.caller, right, name); err != nil {
		return table{}, err
	}
	c.leaveLane()
	found, err := c.server.backend.Table(name, c.deadline())
	if status.Code(err) == codes.NotFound {
		return table{}, errNoTable
	}
	if err != nil {
		return table{}, err
	}
	meta := found.Meta()
	return table{found, name, request.Schema(meta), keyspace.Seed(meta.Seed)}, nil
}

func (t *table) hash(key item.Key) uint64 { return t.seed.Hash(key.Partition()) }

// screen decides whether a request for one item is worth decoding. It refuses one for a
// hot key, having decoded only the key. The table is zero if it couldn't be opened.
func (c *call) screen(t *table, keyParam string, write bool) error {
	if err := c.enterLane(); err != nil || t.Table == nil {
		return err
	}
	if key := c.params.PartitionKey(keyParam, t.schema.Partition.Name); key != nil {
		if reply := t.Shed(t.hash(key), write); reply != nil {
			return c.undone(t, reply, write)
		}
	}
	return nil
}

func (c *call) do(t *table, compiled *wire.Request) *wire.Reply {
	c.leaveLane()
	compiled.Hash = t.hash(compiled.Key)
	compiled.Timed = c.wantsTiming()
	reply := t.Do(compiled, c.deadline())
	c.tellTiming(reply.Timing)
	return reply
}

// undone returns the error for a reply that isn't DONE, and otherwise nil.
func (c *call) undone(t *table, reply *wire.Reply, write bool) error {
	switch {
	case reply.Status == wire.Reply_DONE:
		return nil
	case reply.Status == wire.Reply_NO_TABLE:
		c.server.backend.Forget(t.name)
		return errTableGone
	case reply.Status != wire.Reply_REFUSED && write:
		return errWriteUnknown
	}
	r := refusal{reason: cmp.Or(reply.Refusal, wire.Refusal_UNREACHABLE), retryAfterMs: reply.RetryAfterMs, table: t.name, write: write}
	if reply.DiskFull {
		r.detail = "The disks that hold this key's partition are full"
	}
	return r
}

// read decodes the reply to a read.
func (c *call) read(t *table, reply *wire.Reply, result *wire.ReadResult) error {
	if err := c.undone(t, reply, false); err != nil {
		return err
	}
	if err := result.UnmarshalVT(reply.Body); err != nil {
		return err
	}
	if result.Invalid != "" {
		return item.Invalid(result.Invalid)
	}
	return nil
}

// written decodes the reply to a write. It fails unless the write was decided.
func (c *call) written(t *table, reply *wire.Reply, result *wire.WriteResult) error {
	if err := c.undone(t, reply, true); err != nil {
		return err
	}
	if result.UnmarshalVT(reply.Body) != nil {
		return errWriteUnknown
	}
	switch result.Status {
	case wire.WriteResult_OK, wire.WriteResult_CONDITION_FAILED:
		return nil
	case wire.WriteResult_INVALID:
		return rejection(kindValidation, result.Message)
	case wire.WriteResult_MISMATCH:
		return rejection(kindMismatch, "The request ID was already used for a different write to this item")
	}
	return errWriteUnknown
}

func (c *call) getItem() error {
	name, err := c.params.TableName()
	if err != nil {
		return err
	}
	t, unopened := c.open(name, Read)
	if err := c.screen(&t, "Key", false); err != nil {
		return err
	}
	get, err := c.params.Get()
	if err := cmp.Or(err, unopened); err != nil { // in DynamoDB's order
		return err
	}
	compiled, err := get.Compile(t.schema, get.Key)
	if err != nil {
		return err
	}

	reply := c.do(&t, compiled)
	var result wire.ReadResult
	if err := c.read(&t, reply, &result); err != nil {
		return err
	}
	c.namePartition(reply.Partition)
	c.put("{")
	if len(result.Items) > 0 {
		c.putItem(`"Item":`, get.Projection.Apply(result.Items[0]))
	}
	c.finish(get.Capacity, name, reply.Units)
	return nil
}

func (c *call) writeItem(kind wire.Write_Kind) error {
	name, err := c.params.TableName()
	if err != nil {
		return err
	}
	t, unopened := c.open(name, Write)
	if err := c.screen(&t, request.KeyParam(kind), true); err != nil {
		return err
	}
	write, err := c.params.Write(kind)
	if err := cmp.Or(err, unopened); err != nil {
		return err
	}
	if write.Reveals() {
		if err := authorize(c.caller, Read, name); err != nil {
			return err
		}
	}
	compiled, err := write.Compile(t.schema)
	if err != nil {
		return err
	}
	if compiled.RequestId, err = c.requestID(); err != nil {
		return err
	}

	reply := c.do(&t, compiled)
	var result wire.WriteResult
	if err := c.written(&t, reply, &result); err != nil {
		return err
	}
	c.namePartition(reply.Partition)
	if result.Status == wire.WriteResult_CONDITION_FAILED {
		failed := rejection(kindConditionFailed, "The conditional request failed")
		failed.item = result.Item
		return failed
	}
	c.put("{")
	if len(result.Item) > 0 {
		c.putItem(`"Attributes":`, result.Item)
	}
	c.finish(write.Capacity, name, reply.Units)
	return nil
}

// requestID returns the client's ID for a write, or else a new one, which covers only the router's own retries.
//
// An unsigned header never overrides a signed one, or whoever saw a request could apply it again under a new ID.
func (c *call) requestID() ([]byte, error) {
	const own, sdks = "x-heatsink-request-id", "amz-sdk-invocation-id"
	id := c.http.Request.Header.Peek(own)
	if other := c.http.Request.Header.Peek(sdks); len(id) == 0 || len(other) > 0 && c.auth.Covers(sdks) && !c.auth.Covers(own) {
		id = other
	}
	switch {
	case len(id) == 0:
		return []byte(rand.Text()), nil
	case len(id) > maxRequestID:
		return nil, item.Invalidf("A request ID may have at most %d bytes", maxRequestID)
	}
	return bytes.Clone(id), nil
}

// namePartition is keyspace.Format without its allocations.
func (c *call) namePartition(id uint64) {
	var raw [8]byte
	var digits [16]byte
	binary.BigEndian.PutUint64(raw[:], id)
	hex.Encode(digits[:], raw[:])
	c.http.Response.Header.AddBytesV("X-Heatsink-Partition", digits[:])
}
