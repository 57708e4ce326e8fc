package backups

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/rpc/wire"
)

const (
	// quickListing is the longest that a listing may take, for each first page to get its own.
	quickListing = 2 * time.Second
	// listingWait is how long a call waits for one. It is less than a router's patience, so that the caller hears why.
	listingWait = 5 * time.Second
	// retryAllowance is the least that a slow one serves, so that the call which began it can come back for it.
	retryAllowance = 20 * time.Second
	// listingLimit ends one that the store has stopped answering.
	listingLimit = 30 * time.Minute
	// laterPagesFactor keeps listings to a tenth of the time that it takes to read all pages.
	laterPagesFactor = 10
)

var errStillListing = errors.New(wire.StillListing + ", which can take minutes. Try again, or name a table")

// List returns a page of backups.
func (m *Manager) List(ctx context.Context, request *wire.ListBackupsRequest) (*wire.BackupList, error) {
	jobs, err := m.unsettled(ctx)
	if err != nil || m.store == nil {
		return &wire.BackupList{}, err
	}
	names, err := m.backupNames(ctx, request)
	if err != nil {
		return nil, storeFailure(err)
	}
	for id, job := range jobs {
		if names.changed[id] = job.Backup.FullName(); job.Stage == wire.BackupJob_DELETING {
			names.changed[id] = nil
		}
	}
	list, limit := new(wire.BackupList), min(int(cmp.Or(request.Limit, maxListed)), maxListed)
	for after := request.After; ; {
		room := limit - len(list.Backups)
		next := names.next(request, after, room+1)
		found, err := m.findAll(ctx, next[:min(len(next), room)], jobs)
		if list.Backups, list.More = append(list.Backups, found...), len(next) > room; err != nil || !list.More || len(found) == room {
			return list, err
		}
		after = next[room-1].Id
	}
}

func (m *Manager) backupNames(ctx context.Context, request *wire.ListBackupsRequest) (backupNames, error) {
	list := func(ctx context.Context) ([]*wire.BackupName, error) {
		names, err := m.store.List(ctx, request.Table)
		if err == nil && len(names) == 0 {
			err = m.checkMounted(ctx)
		}
		slices.SortFunc(names, byID)
		return names, err
	}
	if request.Table == "" {
		return m.index.get(ctx, request.After == "", list)
	}
	listed, err := list(ctx)
	return backupNames{listed, map[string]*wire.BackupName{}}, err
}

func byID(a, b *wire.BackupName) int { return cmp.Compare(a.Id, b.Id) }

// findAll leaves out those that have been deleted since they were listed, or whose summaries have outlived them, as in a mirror.
func (m *Manager) findAll(ctx context.Context, names []*wire.BackupName, jobs map[string]*wire.BackupJob) ([]*wire.Backup, error) {
	found := make([]*wire.Backup, len(names))
	err := inParallel(ctx, names, func(ctx context.Context, i int, name *wire.BackupName) (err error) {
		if found[i], err = m.find(ctx, name, jobs[name.Id]); err == errNotFound {
			return nil
		}
		return err
	})
	return slices.DeleteFunc(found, func(b *wire.Backup) bool { return b == nil }), err
}

// backupNames are those that may exist.
type backupNames struct {
	listed  []*wire.BackupName          // in order, and shared
	changed map[string]*wire.BackupName // overrules those, by ID. One that is nil has been deleted
}

// next returns, in order, up to n that the request asks for.
func (b backupNames) next(request *wire.ListBackupsRequest, after string, n int) (names []*wire.BackupName) {
	viewer, from, before := &wire.AccessKey{Tables: request.Patterns}, archive.NewID(request.FromMs, 0), archive.NewID(request.BeforeMs, 0)
	reached := func(id string) bool { return id > after && id >= from }
	wanted := func(name *wire.BackupName) bool {
		return name != nil && reached(name.Id) && (request.BeforeMs == 0 || name.Id < before) && (request.Table == "" || name.Table == request.Table) && viewer.Covers(name.Table)
	}
	for i := sort.Search(len(b.listed), func(i int) bool { return reached(b.listed[i].Id) }); i < len(b.listed) && len(names) < n; i++ {
		if _, changed := b.changed[b.listed[i].Id]; !changed && wanted(b.listed[i]) {
			names = append(names, b.listed[i])
		}
	}
	for _, name := range b.changed {
		if wanted(name) {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, byID)
	return names[:min(len(names), n)]
}

// A backupIndex lists all tables' backups apart from any call. They are filed by table and shown by date, so even the first page needs
// them all, and that can take longer than a call has. A listing that was slow serves for a time in proportion, with this
// cluster's changes since. So only another cluster's new backups are shown late. It is safe for concurrent use.
type backupIndex struct {
	mu            sync.Mutex
	last, running *listing
	begun         uint64
}

type listing struct {
	backupNames
	number uint64
	done   chan struct{} // closed once the rest is set
	ended  time.Time
	took   time.Duration
	err    error
}

// serves reports whether a listing will do for a call that came after it began.
func (l *listing) serves(firstPage bool) bool {
	if l == nil || l.err != nil {
		return false
	}
	age := time.Since(l.ended)
	return l.took > quickListing && age < max(l.took, retryAllowance) || !firstPage && age < laterPagesFactor*l.took
}

// get returns a map of changes that is the caller's own.
func (x *backupIndex) get(ctx context.Context, firstPage bool, list func(context.Context) ([]*wire.BackupName, error)) (backupNames, error) {
	waiting, cancel := context.WithTimeoutCause(ctx, listingWait, errStillListing)
	defer cancel()
	x.mu.Lock()
	defer x.mu.Unlock()
	l := x.last
	for earlier := x.begun; !l.serves(firstPage) && (l == nil || l.number <= earlier); {
		if x.running == nil {
			x.begin(context.WithoutCancel(ctx), list)
		}
		l = x.running
		x.mu.Unlock()
		select {
		case <-l.done:
			x.mu.Lock()
		case <-waiting.Done():
			x.mu.Lock()
			return backupNames{}, context.Cause(waiting)
		}
	}
	return backupNames{l.listed, maps.Clone(l.changed)}, l.err
}

// begin needs the mutex held.
func (x *backupIndex) begin(ctx context.Context, list func(context.Context) ([]*wire.BackupName, error)) {
	x.begun++
	l, began := &listing{backupNames: backupNames{changed: map[string]*wire.BackupName{}}, number: x.begun, done: make(chan struct{})}, time.Now()
	x.running = l
	go func() {
		defer close(l.done)
		ctx, cancel := context.WithTimeout(ctx, listingLimit)
		defer cancel()
		listed, err := list(ctx)
		x.mu.Lock()
		defer x.mu.Unlock()
		l.listed, l.err, l.ended, l.took = listed, err, time.Now(), time.Since(began)
		x.last, x.running = l, nil
	}()
}

// note takes a backup that this cluster may have published, or has deleted. Its job must not have ended yet.
func (x *backupIndex) note(name *wire.BackupName, exists bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.last.serves(false) && x.running == nil {
		x.last = nil
	}
	for _, l := range []*listing{x.last, x.running} {
		if l != nil && exists {
			l.changed[name.Id] = name
		} else if l != nil {
			l.changed[name.Id] = nil
		}
	}
}
