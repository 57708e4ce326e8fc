package backups

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/agent"
	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A failure ends a transfer for good. Its code is one of DynamoDB's, where that has one.
type failure struct{ code, why string }

func (f failure) Error() string { return f.why }

// noted returns the result of a step, which it takes from the store if the step has been made before.
func noted[T any, M interface {
	*T
	archive.Message
}](ctx context.Context, store *Store, id, name string, step func() (M, error)) (M, error) {
	result := M(new(T))
	if err := store.Note(ctx, id, name, result); !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	result, err := step()
	if err == nil {
		err = store.PutNote(ctx, id, name, result)
	}
	return result, err
}

// A partStep has a node do one of a transfer's parts.
type partStep func(ctx context.Context, agent wire.BackupAgentClient, part int) (*wire.TransferPart, error)

// eachPart has every part done once, by any nodes that are up. It is a coverage whose hashes are the parts' numbers.
// If a node finds that its part can never be done, the failure has the code that is given.
func (ts *Transfers) eachPart(ctx context.Context, job *wire.BackupJob, n int, code string, step partStep) ([]*wire.TransferPart, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	parts := make([]*wire.TransferPart, n)
	c := &coverage{
		before:  []*wire.BackupSegment{{First: uint64(n), Last: keyspace.All.Last}},
		leaders: func(ctx context.Context) (*keyspace.Map[string], error) { return ts.dealOut(ctx, job, n) },
		note: func(err error) {
			if ts.m.note(job, err); err != nil && ts.isHopeless(job) {
				stop(err)
			}
		},
	}
	c.step = c.stepBy(ts.m.dial, ts.m.turnsOf(job), new(segmentList), func(ctx context.Context, agent wire.BackupAgentClient, numbers keyspace.Range) (*wire.BackupSegment, error) {
		part, err := noted(ctx, ts.m.store, job.Backup.Id, fmt.Sprint("part-", numbers.First), func() (*wire.TransferPart, error) {
			return step(ctx, agent, int(numbers.First))
		})
		if s := status.Convert(err); s.Code() == codes.DataLoss {
			stop(failure{code, s.Message()})
		}
		parts[numbers.First] = part // a part is given to one step at a time
		return &wire.BackupSegment{Last: numbers.First}, err
	})
	if err := c.run(ctx); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		return nil, err
	}
	return parts, nil
}

// dealOut gives each node as many runs of parts as it works on at once. Jobs begin at different nodes, since most have few parts.
func (ts *Transfers) dealOut(ctx context.Context, job *wire.BackupJob, parts int) (*keyspace.Map[string], error) {
	var workers []string
	err := ts.m.decide(ctx, func(c *controller.Controller, now time.Duration) (err error) {
		workers, err = c.Backups.Workers(now, job)
		return err
	})
	if len(workers) == 0 {
		workers = []string{""}
	}
	dealt, runs := new(keyspace.Map[string]), min(parts, agent.CallsAtOnce*len(workers))
	for i := range runs {
		dealt.Set(keyspace.Range{First: uint64(i * parts / runs), Last: uint64((i+1)*parts/runs - 1)}, workers[(job.Id+uint64(i))%uint64(len(workers))])
	}
	return dealt, err
}

// isHopeless reports whether a job has been failing for long. No call ends an export, so it must give up by itself.
func (ts *Transfers) isHopeless(job *wire.BackupJob) bool {
	ts.m.mu.Lock()
	defer ts.m.mu.Unlock()
	r := ts.m.running[job.Id]
	return r.problem != "" && time.Since(r.problemSince) >= patience
}

// failureOf returns the failure that an error amounts to, or false if the work is to be tried again.
func (ts *Transfers) failureOf(ctx context.Context, job *wire.BackupJob, err error) (failure, bool) {
	if f, final := errors.AsType[failure](err); final {
		return f, true
	}
	return failure{"InternalError", status.Convert(err).Message()}, ctx.Err() == nil && (errors.Is(err, archive.ErrDamaged) || ts.isHopeless(job))
}

// ended returns the record of a job's transfer, or nil if there is none yet.
func (ts *Transfers) ended(ctx context.Context, job *wire.BackupJob) (*wire.Transfer, error) {
	t, err := ts.m.store.Transfer(ctx, job.Backup.Transfer.FullName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ts.m.checkMounted(ctx)
	}
	return t, err
}

func (ts *Transfers) deleteNotes(ctx context.Context, job *wire.BackupJob) {
	if err := ts.m.store.DeleteNotes(ctx, job.Backup.Id); err != nil && ctx.Err() == nil { // a write-once store won't
		slog.Warn("files that are no longer needed stay in the store of backups", "folder", archive.NotesFolder(job.Backup.Id), "err", err)
	}
}

// keysOf returns what a node must know to check or show a table's keys.
func keysOf(table *wire.Table) *wire.IndexedTable {
	keys := &wire.IndexedTable{PartitionKey: table.PartitionKey, SortKey: table.SortKey}
	for _, g := range table.GlobalIndexes {
		keys.Indexes = append(keys.Indexes, g.Definition)
	}
	return keys
}
