package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// Raft orders the logs of one cluster, but each founding makes a new one, and a founder that is paused or dies
// may be done without. So foundings are numbered, as ballots are in Paxos. A founder picks a number above all
// that it sees, and starts only once a majority of the processes have pledged themselves to it.
//
//   - The number is the upper part of the new cluster's terms. Any later founding hears of it from one of that
//     majority, and takes a higher one. So whatever a later cluster writes outranks every log of an earlier one.
//   - Until the cluster is redundant it admits only processes that are still pledged to it. Once a majority
//     have moved on it can never serve, and its founder gives up.
//   - An operator may have a majority go on in which the only disk that knew of a founding has been replaced. So
//     a number is also no lower than the time. That can only raise it, and nothing else depends on the clocks.
const foundingShift = 28

// foundingAt counts tenths of a second, which is faster than foundings can be tried. Whatever
// the clock says, it leaves as many numbers again for those that follow.
func foundingAt(now time.Time) uint64 {
	tenths := now.Sub(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)) / (100 * time.Millisecond)
	return uint64(min(max(tenths, 0), 1<<(64-foundingShift-2)))
}

func firstTerm(founding uint64) uint64 { return founding << foundingShift }

func foundingOf(term uint64) uint64 { return term >> foundingShift }

func (e *etcd) founding() uint64 { return foundingOf(e.Server.Term()) }

// foundingPrefix and a number name an empty file, which a crash can't leave half written.
const foundingPrefix = "founding-"

// pledges are the foundings that a process has agreed to.
type pledges struct {
	root string

	mu      sync.Mutex    // held to change these, and to act on current
	highest atomic.Uint64 // as recorded on the disk
	current atomic.Uint64 // since the process started, for the disk may be an old copy; or zero
}

func (p *pledges) load(root string) error {
	entries, err := os.ReadDir(root)
	p.root = root
	for _, entry := range entries {
		if text, ok := strings.CutPrefix(entry.Name(), foundingPrefix); ok {
			number, _ := strconv.ParseUint(text, 10, 64-foundingShift-1) // zero if it isn't ours
			p.highest.Store(max(p.highest.Load(), number))
		}
	}
	return err
}

func (p *pledges) path(founding uint64) string {
	return filepath.Join(p.root, fmt.Sprint(foundingPrefix, founding))
}

// give pledges the process to a founding, if that is later than any before it, and the process is free to.
func (p *pledges) give(founding uint64, free func() bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.highest.Load()
	if founding <= before || !free() {
		return errors.New("it has moved on")
	}
	if err := os.WriteFile(p.path(founding), nil, 0o600); err != nil {
		return err
	}
	if err := syncPath(p.root); err != nil {
		return err
	}
	_ = os.Remove(p.path(before)) // only the highest counts
	p.highest.Store(founding)
	p.current.Store(founding)
	return nil
}

// pledge is give for a process that runs no member if it is free. A mark that it still has would vouch for a copy of the disk that lacks the pledge.
func (m *Member) pledge(founding uint64, free func() bool) error {
	return m.pledges.give(founding, func() bool {
		if !free() {
			return false
		}
		m.marker.withdraw()
		return true
	})
}

// stopWaiting ends the spell, unless the process has made another pledge than this one. After that it makes none.
func (m *Member) stopWaiting(pledged uint64) error {
	m.pledges.mu.Lock()
	defer m.pledges.mu.Unlock()
	if m.pledges.current.Load() != pledged {
		return errors.New("another process has begun to found the catalog")
	}
	m.marker.withdraw() // it would vouch for a copy of the disk that lacks the next member
	m.standing.Store(nil)
	return nil
}

// gatherPledges succeeds once a majority are pledged to the founding: this process, and others that still wait as they did in the view.
func (m *Member) gatherPledges(ctx context.Context, v view, founding, base uint64) error {
	if err := m.pledge(founding, func() bool { return true }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	var others atomic.Int32
	var asking sync.WaitGroup
	for i, s := range v {
		if i == m.self || !waits(s) {
			continue
		}
		asking.Go(func() {
			if _, err := wire.NewCatalogClient(m.others[i]).Pledge(ctx, &wire.CatalogPledge{Founding: founding, Base: base, Spell: s.Spell}); err != nil {
				slog.Info("catalog: no pledge for the founding", "from", m.cfg.Controls[i], "err", err)
				return
			}
			others.Add(1)
		})
	}
	if asking.Wait(); int(others.Load()) < len(v)/2 {
		return errors.New("too few processes have agreed to a founding")
	}
	return nil
}
