package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"heatsink/internal/node/background"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// One transfer mostly waits, for its sender's reads or its receiver's syncs, so it takes several to keep a disk busy.
	// More would gain nothing, and each holds back its partition's log while it lasts.
	maxSending, maxReceiving = 8, 16
	// Under a very low --snapshot-rate there are fewer, or each would be too slow to show progress.
	transfersPerMiB = 4
	// chunkBytes keeps the bursts on the network and the disk short.
	chunkBytes = 128 << 10
	// snapshotPatience is how long a transfer may go without progress.
	snapshotPatience = 10 * time.Second
	// A sender sees none while its receiver, whose rate other senders may share, works through what the connection has buffered.
	drainPatience = time.Minute
)

var (
	errNoProgress = errors.New("the snapshot stopped making progress")
	errSenderGone = errors.New("the snapshot's sender has restarted, or is out of touch")
)

// snapshots moves partitions between nodes, each on its own connection, at the pace of background work.
type snapshots struct {
	node    *node
	out, in direction
}

type direction struct {
	slots chan struct{}
	pay   func(ctx context.Context, bytes int) error
	bytes atomic.Uint64
}

func newSnapshots(n *node) *snapshots {
	s := &snapshots{node: n}
	most := cmp.Or(transfersPerMiB*n.cfg.SnapshotRate, maxReceiving)
	s.out.slots, s.in.slots = make(chan struct{}, min(most, maxSending)), make(chan struct{}, min(most, maxReceiving))
	s.out.pay, s.in.pay = n.payer(background.SendingSnapshots), n.payer(background.ReceivingSnapshots)
	return s
}

// keepGaps tells the store where its partitions end, so that it leaves room between them for those that may yet arrive.
func (s *snapshots) keepGaps() {
	const every, worthAFile = 5 * time.Second, 2 << 20
	for wait.For(s.node.life, every) {
		var all []store.Span
		for _, w := range s.node.workers {
			spans, _ := ask(s.node.life, w, func(time.Duration) []store.Span { return w.shard.LargeSpans(worthAFile) }) // it fails only as the node stops
			all = append(all, spans...)
		}
		s.node.disk.Gaps.SetBorders(all)
	}
}

func (d *direction) enter(ctx context.Context) error {
	select {
	case d.slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return shard.ErrReceiverBusy
	}
}

// admit refuses a surplus offer at once, since one that waited would hold a slot of its sender's, and keep that from other repairs.
// An urgent one does wait, and so gets the next slot that comes free.
func (d *direction) admit(ctx context.Context, header *wire.SnapshotHeader) error {
	if header.Urgent {
		return d.enter(ctx)
	}
	select {
	case d.slots <- struct{}{}:
		return nil
	default:
		return shard.ErrReceiverBusy
	}
}

func (d *direction) leave() { <-d.slots }

// pass waits until the chunk fits the pace.
func (s *snapshots) pass(ctx context.Context, d *direction, header *wire.SnapshotHeader, chunk *wire.SnapshotChunk) error {
	if header.Repair {
		s.node.background.Repairing(s.node.now())
	}
	if header.Urgent {
		s.node.background.Hurry(s.node.now())
	}
	size := chunk.SizeVT()
	d.bytes.Add(uint64(size))
	return d.pay(ctx, size)
}

// impatient returns a context that ends unless allow is called again within the time that it was last given.
func impatient(parent context.Context) (ctx context.Context, allow func(time.Duration), done func()) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(snapshotPatience, func() { cancel(errNoProgress) })
	return ctx, func(d time.Duration) { timer.Reset(d) }, func() { timer.Stop(); cancel(nil) }
}

// send waits its turn. Those that wait are few, since each shard has only a few out at a time.
func (s *snapshots) send(w *worker, snap *shard.Snapshot) {
	s.node.tasks.Go(func() {
		err := s.out.enter(s.node.life)
		if err == nil {
			err = s.stream(snap)
			s.out.leave()
		}
		if err != nil && strings.HasSuffix(err.Error(), shard.ErrReceiverBusy.Error()) { // only its text crosses the link
			err = shard.ErrReceiverBusy
		}
		snap.View.Close()
		w.inbox.post(func(now time.Duration) { w.shard.SnapshotSent(now, snap, err) })
	})
}

func (s *snapshots) stream(snap *shard.Snapshot) error {
	// Without this, those queued for a node that has since died would each hold a slot until they timed out.
	if _, until := s.node.mesh.lease(snap.Address); until == 0 {
		return fmt.Errorf("%s is down", snap.Address)
	}
	ctx, allow, done := impatient(s.node.life)
	defer done()
	stream, err := link.Snapshot.Open(ctx, snap.Address, link.To(snap.Address, s.node.secrets.TLS(secrets.Node)))
	if err != nil {
		return err
	}
	chunk, copies := &wire.SnapshotChunk{Header: snap.Header}, []byte(nil)
	add := func(b []byte) {
		copies = append(copies, b...)
		chunk.Pairs = append(chunk.Pairs, copies[len(copies)-len(b):])
	}
	flush := func() error {
		if err := s.pass(ctx, &s.out, snap.Header, chunk); err != nil {
			return err
		}
		// The first and the last are acknowledged. After a failed Send, Recv has the reason.
		if err := stream.Send(chunk); err != nil || chunk.Header != nil || chunk.Last {
			if _, err := stream.Recv(); err != nil {
				return err
			}
		}
		wait.For(ctx, liveness.SnapshotPause(s.node.mesh.queueingTo(snap.Address), len(copies)))
		allow(snapshotPatience)
		chunk.Header, chunk.Pairs, copies = nil, chunk.Pairs[:0], copies[:0]
		return nil
	}
	if err := flush(); err != nil {
		return err
	}
	snap.View.Each(func(key, value []byte) bool {
		add(key)
		add(value)
		if len(copies) >= chunkBytes {
			err = flush()
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	chunk.Last = true
	allow(drainPatience)
	return flush()
}

type snapshotStream = link.Stream[wire.SnapshotAck, wire.SnapshotChunk]

// serveSnapshot takes a partition's data from its leader, or from a follower in the leader's name.
func (n *node) serveSnapshot(ctx context.Context, stream snapshotStream) error {
	ctx, allow, done := impatient(ctx)
	defer done()
	result := make(chan error, 1)
	n.tasks.Go(func() { result <- n.snapshots.receive(ctx, stream, func() { allow(snapshotPatience) }) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done(): // only the handler's return can unblock a Recv
		return context.Cause(ctx)
	}
}

func (s *snapshots) receive(ctx context.Context, stream snapshotStream, progress func()) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	header := first.Header
	if header.GetState().GetDesc() == nil {
		return errors.New("a snapshot must begin with its header")
	}
	if err := s.in.admit(ctx, header); err != nil {
		return err
	}
	defer s.in.leave()

	w := s.node.workerOf(header.State.Desc.Table)
	var spans []store.Span
	refusal, err := ask(ctx, w, func(now time.Duration) (err error) {
		if !w.view.Current(header.Sender) {
			return errSenderGone
		}
		spans, err = w.shard.OfferSnapshot(now, header)
		return err
	})
	if err := errors.Join(refusal, err); err != nil {
		return err
	}
	data, err := s.makeStage(header, spans)
	if err != nil {
		return err
	}
	if err := s.stage(ctx, stream, header, data, progress); err != nil {
		if _, local := errors.AsType[*fs.PathError](err); local {
			slog.Warn("a snapshot could not be stored", "err", err)
		}
		data.Discard()
		return err
	}
	if err := s.install(w, header, data); err != nil {
		return err
	}
	return stream.Send(&wire.SnapshotAck{})
}

func (s *snapshots) makeStage(header *wire.SnapshotHeader, spans []store.Span) (store.Staged, error) {
	bytes := partition.StoredBytes(header.State)
	switch {
	case header.Needed && s.node.currentConditions().DiskFull():
		return s.node.disk.StageInReserve(spans, bytes)
	case header.Needed || header.Urgent: // writes wait for it, so it doesn't wait for others
		return s.node.disk.Stage(spans), nil
	}
	if data, fits := s.node.disk.Arrivals.Stage(spans, bytes); fits {
		return data, nil
	}
	return nil, shard.ErrReceiverBusy
}

// install goes on to the end even if the sender hangs up, since an ingestion keeps its range reserved.
func (s *snapshots) install(w *worker, header *wire.SnapshotHeader, staged store.Staged) error {
	ingestion, err := ask(s.node.life, w, func(now time.Duration) *shard.Ingestion { return w.shard.BeginIngestion(now, header, staged) })
	if err != nil {
		staged.Discard()
		return err
	}
	data := store.Installable(staged)
	if ingestion != nil {
		ingestion.Write()
		data = ingestion
	}
	refusal, err := ask(s.node.life, w, func(now time.Duration) error {
		if !w.view.Current(header.Sender) {
			data.Discard()
			return errSenderGone
		}
		return w.shard.InstallSnapshot(now, header, data)
	})
	return errors.Join(refusal, err)
}

func (s *snapshots) stage(ctx context.Context, stream snapshotStream, header *wire.SnapshotHeader, data store.Staged, progress func()) error {
	if err := stream.Send(&wire.SnapshotAck{}); err != nil {
		return err
	}
	for {
		chunk, err := stream.Recv()
		if err == nil {
			err = s.pass(ctx, &s.in, header, chunk)
		}
		for i := 1; err == nil && i < len(chunk.Pairs); i += 2 {
			err = data.Add(chunk.Pairs[i-1], chunk.Pairs[i])
		}
		if err != nil {
			return err
		}
		if progress(); chunk.Last {
			return data.Finish()
		}
	}
}
