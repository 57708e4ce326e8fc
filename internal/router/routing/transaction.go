package routing

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// A Coordinator takes transactions through their steps.
type Coordinator struct{ r *Router }

// Run takes a transaction: requests for different items, each in the table of the same index. They are either all GETs,
// or all WRITEs with the same request ID, date, RandomId and MayRepeat. Each is as it would be for [Router.Send], with the price
// of a call for one item. The caller gives them away. Env.Answer follows once, by the deadline:
//
//	DONE               the body is a wire.TransactionResult
//	REFUSED, NO_TABLE  no effect; the reply's Part says which request met that
//	UNKNOWN            only for writes, and only after a fault
//
// A transaction that MayRepeat is refused as over a limit only once no earlier attempt can have committed, or ever will.
// So the caller must not shed that one: it is shed here.
func (co *Coordinator) Run(now time.Duration, tables []*Table, requests []*wire.Request, deadline time.Duration, gone func() bool, answer func(*wire.Reply)) {
	co.r.env.Answer(answer, unreachable) // nodes take no transactions yet, and the front door rejects them
}
