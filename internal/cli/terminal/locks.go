package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// SettleLocks frees the items of transactions whose outcome has been lost.
type SettleLocks struct {
	Commit []client.Hash `help:"Give this transaction's items its changes." env:"-" placeholder:"ID"`
	Abort  []client.Hash `help:"Free this transaction's items without its changes." env:"-" placeholder:"ID"`
	Direct `embed:""`
}

// Help is shown by --help.
func (*SettleLocks) Help() string {
	return `If the partition that decided a transaction has lost its disks, and has been salvaged or deleted, the transaction's other items may stay locked. Without flags this lists them. Find out from your application what it was told: commit a transaction that was acknowledged, and abort one that was refused or cancelled. If it got no answer, commit it only if one of its other items shows its change. A wrong choice leaves a part of a transaction.`
}

// Run runs the command.
func (c *SettleLocks) Run(ctx context.Context, cli *kong.Context) error {
	orders := new(wire.LockOrders)
	for _, id := range c.Commit {
		orders.Commit = append(orders.Commit, uint64(id))
	}
	for _, id := range c.Abort {
		if slices.Contains(c.Commit, id) {
			return fmt.Errorf("%016x is given to both --commit and --abort", uint64(id))
		}
		orders.Abort = append(orders.Abort, uint64(id))
	}
	nodes, err := c.findNodes(ctx, cli.Stdout)
	if err != nil {
		return err
	}
	if len(nodes.running) == 0 {
		return errors.New("no node is running, and only nodes know of locks. Start them, and run this again")
	}
	left, err := c.settle(ctx, nodes.running, orders)
	if err != nil {
		return err
	}
	for _, lock := range left {
		fmt.Fprintf(cli.Stdout, "%016x locks %s %s\n", lock.Attempt, lock.Table, quoteKey(lock.Key))
	}
	fmt.Fprintf(cli.Stdout, "%d items wait for --commit or --abort.\n", len(left))
	if unseen := nodes.checkAllSeen(); unseen != nil { // no failure, since this is run just after nodes have been lost
		fmt.Fprintf(cli.Stdout, "But %v.\n", unseen)
	}
	return nil
}

func quoteKey(key item.Key) string {
	if _, sort := key.Values(); len(key.Partition()) < len(key) {
		return fmt.Sprintf("%q %q", key.Name(), item.NewKey(sort, item.Value{}).Name())
	}
	return fmt.Sprintf("%q", key.Name())
}

// settle carries the orders out, unless one of them names no transaction, and returns the locks that are left.
func (c *SettleLocks) settle(ctx context.Context, nodes []string, orders *wire.LockOrders) ([]*wire.OrphanedLock, error) {
	locks, err := c.tell(ctx, nodes, new(wire.LockOrders))
	if err != nil {
		return nil, err
	}
	decided := slices.Concat(orders.Commit, orders.Abort)
	holdsLock := func(id uint64) bool {
		return slices.ContainsFunc(locks, func(lock *wire.OrphanedLock) bool { return lock.Attempt == id })
	}
	for _, id := range decided {
		if !holdsLock(id) {
			return nil, fmt.Errorf("nothing was done, since no item waits for %016x", id)
		}
	}
	for began := time.Now(); err == nil && slices.ContainsFunc(decided, holdsLock); {
		if time.Since(began) > longPatience {
			return nil, errors.New("some of the items are still locked. Run the same command again")
		}
		if err = sleep(ctx, askAgainAfter); err == nil {
			locks, err = c.tell(ctx, nodes, orders)
		}
	}
	return locks, err
}

// tell returns all the nodes' locks, by transaction.
func (c *SettleLocks) tell(ctx context.Context, nodes []string, orders *wire.LockOrders) ([]*wire.OrphanedLock, error) {
	answers, err := callEach(ctx, &c.Direct, nodes, wire.OperatorClient.SettleLocks, orders)
	var locks []*wire.OrphanedLock
	for _, answer := range answers {
		locks = append(locks, answer.GetLocks()...)
	}
	slices.SortStableFunc(locks, func(a, b *wire.OrphanedLock) int { return cmp.Compare(a.Attempt, b.Attempt) })
	return locks, err
}
