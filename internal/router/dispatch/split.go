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

// ErrRevoked means that the leader knows the caller's key to be revoked, and that no try has had an effect.
var ErrRevoked = errors.New("the access key has been revoked")

// Split returns once a partition starts at the hash. It keeps trying until ctx ends. The caller is an access key's fingerprint.
//
// It asks wanted before each try, and gives up with its error. A try has no effect if the partition has changed
// since that question, so one that is held up can't undo a merge.
func (t *Table) Split(ctx context.Context, hash, caller uint64, wanted func() error) error {
	for tries := 0; ; {
		leader, generation, err := t.findLeader(ctx, hash)
		if err == nil {
			if err := wanted(); err != nil {
				return err
			}
			tries++
			err = t.askLeader(ctx, leader, &wire.AdminOp{Table: t.id, Hash: hash, Generation: generation, Caller: caller, Kind: &wire.AdminOp_Split{Split: &wire.Empty{}}})
		}
		if err == nil || errors.Is(err, ErrNoTable) || err == ErrRevoked && tries == 1 {
			return err
		}
		if err == ErrRevoked || !wait.For(ctx, adminPause) {
			return fmt.Errorf("not split yet: %w", err)
		}
	}
}

// findLeader sends a probe, which finds the leader as any request would. It also returns the partition's generation.
func (t *Table) findLeader(ctx context.Context, hash uint64) (address string, generation uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	t.Do(&wire.Request{Hash: hash, Kind: wire.Request_PROBE}, deadline)
	if t.Dropped() {
		return "", 0, ErrNoTable
	}
	defer t.leave(t.enter())
	if address = t.state.Leader(hash); address == "" {
		return "", 0, errNoLeader
	}
	return address, t.state.Generation(hash), nil
}

// askLeader makes one try of an operation.
func (t *Table) askLeader(ctx context.Context, leader string, op *wire.AdminOp) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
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
			if result.CallerRevoked {
				return ErrRevoked
			}
			return errors.New(result.Error)
		}
	}
	return errNoLeader
}
