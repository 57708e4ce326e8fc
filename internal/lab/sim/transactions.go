package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/store"
	"heatsink/internal/router/routing"
	"heatsink/internal/rpc/wire"
)

// TransactionsEnd is a promise that only a simulation can check.
const TransactionsEnd history.Promise = "transactions leave no lock or commitment behind"

// newTransaction makes an operation of parts, which are either all strong reads or all writes.
func (c *clients) newTransaction(parts ...history.Part) *operation {
	c.lastOp++
	o := &operation{Request: history.Request{Op: c.lastOp, Kind: history.TransactWrite, Parts: parts}, wire: new(wire.Request)}
	if parts[0].Kind == history.StrongRead {
		o.Kind = history.TransactRead
	}
	return o
}

// compile does for one try of a transaction what package dynamo would.
func (c *clients) compile(o *operation) (tables []*table, requests []*wire.Request) {
	for _, p := range o.Parts {
		t := c.w.control.named(p.Table)
		req := &wire.Request{Key: encoded(p.Key), Hash: hashOf(t, p.Key), Units: 1}
		if o.Kind.Writes() {
			body, err := writeOfPart(o.Op, p).MarshalVT()
			must(err)
			req.Kind, req.Body, req.RequestId = wire.Request_WRITE, body, fmt.Append(nil, "op", o.Op)
			req.SignedMs, req.MayRepeat = o.wire.SignedMs, o.wire.MayRepeat
		}
		tables, requests = append(tables, t), append(requests, req)
	}
	return tables, requests
}

func (c *control) named(name string) *table {
	return c.tables[slices.IndexFunc(c.tables, func(t *table) bool { return t.name == name })]
}

func writeOfPart(op uint64, p history.Part) *wire.Write {
	w := &wire.Write{Kind: wire.Write_CHECK}
	if p.Kind != history.ConditionCheck {
		w = writeOf(history.Request{Op: op, Key: p.Key, Kind: p.Kind}, 1, &p.Gold)
	}
	if w.Returns, w.ReturnOldOnFailure = wire.Write_NONE, true; p.IfLast != 0 {
		w.Condition = expr.New(expr.Eq, expr.Attr("last"), expr.Const(item.Int(int64(p.IfLast)))).Compile()
	}
	return w
}

func (r caller) transact(tables []*table, requests []*wire.Request, answer func(*wire.Reply)) {
	routed := make([]*routing.Table, len(tables))
	var text []byte
	for i, t := range tables {
		routed[i] = r.open(t)
		r.markIfAnnounced(t, requests[i])
		text = slices.Concat(text, []byte(t.name), requests[i].Key, requests[i].Body)
	}
	r.core.Transactions.Run(r.now(), routed, requests, wire.WriteDigest(text), r.now()+requestTimeout, r.gone, answer)
	r.setAlarm()
}

// readParts is try.read for a transaction.
func (t *try) readParts(body []byte) history.Outcome {
	var all wire.TransactionResult
	must(all.UnmarshalVT(body))
	if slices.ContainsFunc(all.Parts, (*wire.TransactionResult_Part).GetConflict) {
		return history.Conflicted
	}
	outcome := history.Done
	if all.Status == wire.TransactionResult_CANCELLED {
		outcome = history.ConditionFailed
	} else if t.attempt.Detail = all.Status.String(); all.Status != wire.TransactionResult_COMMITTED {
		return history.Malformed
	} else if t.attempt.Kind.Writes() {
		t.clients.w.counts["transactions committed"]++
		return history.Done
	}
	for _, part := range all.Parts {
		var result history.Result
		if t.attempt.Kind.Writes() {
			var written wire.WriteResult
			if must(written.UnmarshalVT(part.Body)); written.Status > wire.WriteResult_CONDITION_FAILED {
				t.attempt.Detail = written.String()
				return history.Malformed
			}
			result = history.Result{Failed: written.Status != wire.WriteResult_OK, Saw: valueOf(written.Item)}
		} else {
			var read wire.ReadResult
			if must(read.UnmarshalVT(part.Body)); len(read.Items) > 0 {
				result.Saw = valueOf(read.Items[0])
			}
			t.clients.w.counts["items read in transactions"]++
		}
		t.attempt.Results = append(t.attempt.Results, result)
	}
	if outcome == history.ConditionFailed {
		reasons := fmt.Sprint(t.attempt.Results)
		t.operation.reasons = cmp.Or(t.operation.reasons, reasons)
		if reasons != t.operation.reasons {
			t.clients.w.breach(history.AtMostOnce, "op %d was cancelled for %s, and then for %s", t.attempt.Op, t.operation.reasons, reasons)
		}
	}
	return outcome
}

// leftovers returns "" if no disk has a lock or a commitment.
func (b *bank) leftovers() (complaint string) {
	for _, m := range b.w.machines {
		m.disk.Scan(store.Under(store.Transactions.Key()), false, func(key, _ []byte) bool {
			t, hash := &table{id: binary.BigEndian.Uint64(key[1:])}, binary.BigEndian.Uint64(key[9:])
			complaint = fmt.Sprintf("%s still has %q under hash %x:%s", m.address, key[17:], hash, b.w.opinions(t, hash))
			return false
		})
	}
	return complaint
}

// killRouter replaces a router with one that knows nothing. What the old one has already sent may yet arrive.
func killRouter(w *world, i int) {
	dead := w.routers[i]
	w.log("FAULT %s dies", dead.address)
	w.history.Faults = append(w.history.Faults, history.Fault{Kind: "router's death", Targets: []string{dead.address}, From: w.now, To: w.now + time.Second})
	dead.pause()
	dead.dead, w.routers[i] = true, newRouter(w, i)
	for _, t := range dead.tries {
		t.hangUp()
	}
}
