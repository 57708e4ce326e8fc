// Package backups is control's part in backups. It answers the calls about them (calls.go), and works
// through the jobs that the catalog holds (jobs.go) by having partitions' leaders do the copying (cover.go).
// A backup of all tables is a set of such jobs, started a few at a time (sets.go, set_calls.go), by a call or on a schedule (schedule.go).
// For point-in-time recovery, it has tables' changes shipped to the same store (shipping.go).
//
// The catalog holds a job's progress too. After an election the new manager copies again only the segments that
// were in hand, which is safe because files never change and loading an item twice is loading it once.
// After a founding of the catalog, only restores and deletions go on (controller/backup_failures.go).
package backups

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// The pauses after a failure. A job that may yet succeed never gives up: it says what is wrong, until that is mended or the job is deleted.
const firstPause, longestPause = 250 * time.Millisecond, 10 * time.Second

// A Store is where backups go.
type Store struct {
	*archive.Archive
	url string
}

// OpenStore returns nil if no location is given.
func OpenStore(ctx context.Context, url string) (*Store, error) {
	if url == "" {
		return nil, nil
	}
	a, err := archive.Open(ctx, url)
	return &Store{a, url}, err
}

// Decide gives f sole use of the controller, and returns once what it saw and did there is committed.
type Decide func(ctx context.Context, f func(c *controller.Controller, now time.Duration) error) error

// A Manager looks after backups for one term of the elected control process. It is safe for concurrent use.
type Manager struct {
	Pasts     Pasts
	Transfers Transfers

	store  *Store
	decide Decide
	dial   func(address string) (wire.BackupAgentClient, error)
	wake   chan struct{} // the jobs may have changed
	ended  chan struct{} // a job has left room for another

	index backupIndex

	mu      sync.Mutex
	running map[uint64]*run // by job
	// The restores that are looking at a backup, and have no job yet to keep it from being deleted.
	starting map[backupKey]int
	marks    map[string]*ownMark // by a set's date
	notices  map[archive.Restore]seenMark
}

type backupKey struct{ table, id string }

// A run is the goroutine that works on one stage of a job.
type run struct {
	job    *wire.BackupJob
	turns  *turns // shared by the runs of the job's access key
	cancel context.CancelFunc
	ended  bool

	problem      string // until the job next advances
	problemSince time.Time
	startedOver  string // why, if it has. That outlasts advances, since the same may happen at the end of every attempt.
}

func (r *run) heldUpBy() string { return cmp.Or(r.problem, r.startedOver) }

// NewManager returns a manager. Without a store it only says that there is none.
func NewManager(store *Store, decide Decide, dial func(address string) (wire.BackupAgentClient, error)) *Manager {
	m := &Manager{
		store: store, decide: decide, dial: dial, wake: make(chan struct{}, 1), ended: make(chan struct{}, 1),
		running: map[uint64]*run{}, starting: map[backupKey]int{}, marks: map[string]*ownMark{}, notices: map[archive.Restore]seenMark{},
	}
	m.Pasts.m, m.Transfers.m = m, m
	return m
}

// Run keeps one goroutine on each job, until the term ends.
func (m *Manager) Run(ctx context.Context) {
	var runs sync.WaitGroup
	defer runs.Wait()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	runs.Go(func() { m.watchRestores(watching) })
	for {
		m.forgetEnded() // first, or the jobs might be from before a run's last commit
		jobs, err := m.jobs(ctx)
		if err != nil {
			return
		}
		m.mu.Lock()
		wanted := map[uint64]bool{}
		for _, job := range jobs {
			wanted[job.Id] = true
			if r := m.running[job.Id]; r == nil {
				ctx, cancel := context.WithCancel(ctx)
				m.running[job.Id] = &run{job: job, turns: m.turnsFor(job.By), cancel: cancel}
				runs.Go(func() { m.persist(ctx, job) })
			} else if r.job.Stage != job.Stage {
				r.cancel()
			}
		}
		for id, r := range m.running {
			// A restore notices by itself, and then withdraws its notice.
			if r.job.Stage != wire.BackupJob_RESTORING && !wanted[id] {
				r.cancel()
			}
		}
		m.mu.Unlock()
		select {
		case <-m.wake:
		case <-ctx.Done():
			return
		}
	}
}

// Wake has Run look at the jobs again. One can begin with no call, as an old catalog catches up.
func (m *Manager) Wake() { wait.Wake(m.wake) }

func (m *Manager) forgetEnded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.running, func(_ uint64, r *run) bool { return r.ended })
}

// turnsOf returns what the running job shares with the others of its access key.
func (m *Manager) turnsOf(job *wire.BackupJob) *turns {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.running[job.Id].turns
}

// turnsFor finds the turns of an access key, or makes them. The caller holds the mutex.
func (m *Manager) turnsFor(by string) *turns {
	for _, r := range m.running {
		if r.job.By == by {
			return r.turns
		}
	}
	return new(turns)
}

func (m *Manager) jobs(ctx context.Context) (jobs []*wire.BackupJob, err error) {
	err = m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		jobs = c.Backups.Jobs()
		return nil
	})
	return jobs, err
}

// persist works on the job until its stage is over.
func (m *Manager) persist(ctx context.Context, job *wire.BackupJob) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := m.work(ctx, job)
		if err == nil || ctx.Err() != nil {
			break
		}
		m.note(job, err)
		wait.For(ctx, pause)
	}
	m.mu.Lock()
	m.running[job.Id].cancel()
	m.running[job.Id].ended = true
	m.mu.Unlock()
	wait.Wake(m.wake)
	wait.Wake(m.ended)
}

// note records what holds the job up, which is nothing if the error is nil.
func (m *Manager) note(job *wire.BackupJob, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.running[job.Id]
	if err == nil {
		r.problem = ""
		return
	}
	if r.problem == "" {
		r.problemSince = time.Now()
		slog.Warn("work on a backup is held up", "backup", job.Backup.Id, "table", job.Backup.Table.Name, "stage", job.Stage, "err", err)
	}
	r.problem = status.Convert(err).Message()
}

// Problem says what holds up a job. That of a restore has its table's ID.
func (m *Manager) Problem(job uint64) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r := m.running[job]; r != nil {
		return r.heldUpBy()
	}
	return ""
}

// HeldUp describes each job that has a problem.
func (m *Manager) HeldUp() (jobs []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.running {
		if problem := r.heldUpBy(); problem != "" && !r.ended {
			backup := r.job.Backup
			jobs = append(jobs, fmt.Sprintf("%s backup %s of table %s: %s", strings.ToLower(r.job.Stage.String()), backup.Id, backup.Table.Name, problem))
		}
	}
	slices.Sort(jobs)
	return jobs
}

// isStalled reports whether a job has failed since it last advanced.
func (m *Manager) isStalled(job uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.running[job]
	return r != nil && r.problem != ""
}
