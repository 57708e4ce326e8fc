package dynamo

import (
	"cmp"
	"math/rand/v2"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// obstacle returns a rejection that another attempt of the same write may not meet: a table can be created, deleted or made again
// with other keys, an access key can be revoked, a signature's date can come or pass, and routers can have different flags.
//
// It leaves no item whose leader could tell of earlier attempts, or stop those that are still on their way. Any other place
// for such a record could be lost in a failover or flooded for free, so there is none. See journal/bugs/d96-rejected-after-an-effect.md.
func obstacle(kind, message string) *failure {
	f := rejection(kind, message)
	f.obstacle = true
	return f
}

// obstructsOneTable takes the error of opening a table, or of fitting items to it, and reports whether the call's other tables may still be asked.
func obstructsOneTable(err error) bool {
	f, ok := err.(*failure)
	return ok && f.obstacle && f.kind != kindAccessDenied
}

// isSDKRetry reports whether an SDK has made an earlier attempt, of which its application knows nothing.
func isSDKRetry(c *call) bool { return attemptOf(&c.http.Header) == laterAttempt }

// admitDoubt returns what a call is told of its failure, so that an obstacle never passes for proof that a write had no effect.
//
// An SDK's first attempt gets DynamoDB's own words. An application that repeats its own ID has seen its earlier calls, and is only reminded of them.
func admitDoubt(c *call, f *failure) *failure {
	if !f.obstacle || c.route == nil || c.route.needs != Write || c.ruledOut {
		return f
	}
	cause := strings.TrimSuffix(f.message, ".")
	switch {
	case isSDKRetry(c):
		_, kind, _ := strings.Cut(f.kind, "#")
		return errUnknown("An earlier attempt at this write may have taken effect, and that can't be checked, because this one met an obstacle. " + kind + ": " + cause)
	case f.unknown || attemptOf(&c.http.Header) == firstAttempt || !mayRepeat(c):
		return f
	}
	reminder := *f
	reminder.message = cause + ". This attempt had no effect; an earlier one may have"
	return &reminder
}

// misfit is for a request that doesn't fit the table's key schema. The router may not yet have heard that the table was
// deleted, and made again with another. Any other request would learn that from the old table's nodes, so this one asks them too.
// The cause is an item.Invalid, or an obstacle already.
func (c *call) misfit(t *table, invalid error) error {
	if !c.mayWait {
		return errMustWait
	}
	c.leaveLane()
	replies := make(chan *wire.Reply, 1)
	t.Send(&wire.Request{Kind: wire.Request_PROBE, Hash: rand.Uint64()}, c.deadline(), nil, func(reply *wire.Reply) { replies <- reply })
	if err := c.undone(t, <-replies, false); err != nil {
		return unthrottled(err)
	}
	if message, ok := invalid.(item.Invalid); ok {
		return cmp.Or(request.CheckShapes(c.body), error(obstacle(kindValidation, string(message)))) // no table would take a wrong shape
	}
	return invalid
}
