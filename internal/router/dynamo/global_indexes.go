package dynamo

import (
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/index"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// openIndex has a page of a global index go on with that index's hidden table in place of the table that it names.
// That there is no such index is never remembered, so one can be read the moment that it is ACTIVE.
func (p *pager) openIndex() (err error) {
	name := p.page.IndexName
	if name == "" || slices.ContainsFunc(p.table.Meta().Indexes, func(x *wire.Index) bool { return x.Name == name }) {
		return nil
	}
	hiddenName := wire.HiddenName(p.table.name, name)
	found := p.server.backend.KnownIndex(hiddenName)
	if found == nil {
		if !p.mayWait {
			return errMustWait
		}
		p.leaveLane()
		if found, err = p.server.loadTable(p.caller.Id, hiddenName, p.deadline()); status.Code(err) == codes.NotFound {
			return p.misfit(&p.table, request.NoSuchIndex(name))
		} else if err != nil {
			return err
		}
	}
	p.table = tableOf(found)
	return nil
}

// sendWrites has a batch rejected whole if one of its items doesn't fit a global index. The router's list of those
// may be out of date, so it doesn't decide that itself: it sends the item ahead of the others, and lets its leader judge.
// If that takes it after all, the rest of the batch follows.
func sendWrites(c *call, parts []*part) error {
	for _, p := range parts {
		e := firstMisfit(p)
		if e == nil {
			continue
		}
		c.sendAll([]*part{{table: p.table, entries: []*entry{e}}})
		if err := c.written(&p.table, e.reply, new(wire.WriteResult)); err == nil {
			break
		} else if e.reply.Status != wire.Reply_DONE && !e.reply.Refusal.OverALimit() {
			return err
		}
		holdBack(c, parts, e)
		return nil
	}
	c.sendAll(parts)
	return nil
}

// heldBack stands for the reply to an item that wasn't sent, because another was rejected.
var heldBack = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY}

// holdBack treats all items but the misfit as refused, since an earlier attempt may have written them through a router that didn't know of the index.
func holdBack(c *call, parts []*part, misfit *entry) {
	var asking sync.WaitGroup
	for _, p := range parts {
		for _, e := range p.entries {
			if e != misfit && misfit.reply.Status == wire.Reply_DONE {
				e.reply = heldBack
			} else if e != misfit {
				asking.Add(1)
				e.compiled.MayRepeat = c.attempt() != onlyAttempt
				refuseWriteUnlessSeen(c, &p.table, e.compiled, misfit.reply, func(reply *wire.Reply) {
					e.reply = reply
					asking.Done()
				})
			}
		}
	}
	asking.Wait()
}

// globalIndexes returns those that the table's leaders check items against, as far as the router knows.
func (t *table) globalIndexes() (indexes []index.Index) {
	for _, g := range t.Latest().GlobalIndexes {
		if g.Stage != wire.GlobalIndex_DROPPING {
			indexes = append(indexes, g.Definition.On(t.schema))
		}
	}
	return indexes
}

// indexesToBlame is only for the wording of a write that is rejected anyway.
func (t *table) indexesToBlame() []index.Index {
	return index.InOrderOfBlame(t.indexes(), t.globalIndexes())
}

func firstMisfit(p *part) *entry {
	indexes := p.table.globalIndexes()
	for _, e := range p.entries {
		var write wire.Write
		if len(indexes) > 0 && write.UnmarshalVT(e.compiled.Body) == nil && write.Kind == wire.Write_PUT && index.CheckPut(indexes, write.Item) != nil {
			return e
		}
	}
	return nil
}

// indexRefusalMessages are for reads of a global index, and for the writes that feed it.
var indexRefusalMessages = [...]string{
	wire.Refusal_HOT_KEY:           "This key of a global secondary index is getting more requests than the index's budget and ceiling leave room for. Its other keys are not affected",
	wire.Refusal_PARTITION_CEILING: "This key's partition of a global secondary index is at its ceiling",
	wire.Refusal_TABLE_BUDGET:      "The level of configured provisioned throughput for one or more global secondary indexes of the table was exceeded",
	wire.Refusal_UNREACHABLE:       "This key's partition of a global secondary index can't be reached just now",
	wire.Refusal_BUSY:              "The router or a node of a global secondary index is too busy just now",
}
