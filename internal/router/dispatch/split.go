package dispatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// adminTimeout is how long one leader is given before it is looked for again.
	adminTimeout = 2 * time.Second
	// adminPause spaces the tries of an operation that the partition isn't ready for.
	adminPause = 20 * time.Millisecond
)

var errNoLeader = errors.New("the partition has no leader")

// Split returns once a partition starts at the hash. It keeps trying until ctx ends.
func (t *Table) Split(ctx context.Context, hash uint64) error {
	op := &wire.AdminOp{Table: t.id, Hash: hash, Kind: &wire.AdminOp_Split{Split: &wire.Empty{}}}
	for {
		err := t.askLeader(ctx, op)
		if err == nil || errors.Is(err, ErrNoTable) {
			return err
		}
		if !wait.For(ctx, adminPause) {
			return fmt.Errorf("not split yet: %w", err)
		}
	}
}

// askLeader makes one try of an operation. A probe finds the leader, as it would for any request.
func (t *Table) askLeader(ctx context.Context, op *wire.AdminOp) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	t.Do(&wire.Request{Hash: op.Hash, Kind: wire.Request_PROBE}, deadline)
	if t.Dropped() {
		return ErrNoTable
	}
	leader := t.leader(op.Hash)
	if leader == "" {
		return errNoLeader
	}
	response, err := t.network.Admin(ctx, leader, &wire.AdminRequest{Ops: []*wire.AdminOp{op}})
	if err != nil {
		return err
	}
	for _, result := range response.Results {
		t.learn(routesOf(result))
		switch result.Status {
		case wire.AdminResult_OK:
			return nil
		case wire.AdminResult_FAILED:
			return errors.New(result.Error)
		}
	}
	return errNoLeader
}
