// Package catalog is a small replicated store for control's records: etcd, embedded.
//
// etcd believes its disk. Started on an old copy it votes with promises forgotten, and
// on an empty one it may found a second cluster. So a member resumes only if its disk
// is proved to be the latest (proof.go). Any other process starts out waiting, with etcd
// off, and leaves that state in one of two ways:
//
//   - Someone leads: it has its old member removed, and joins as an empty learner.
//   - Everyone waits: the one with the best log founds the cluster anew, alone and
//     with that whole log, and the others join it. Foundings are numbered (pledge.go).
//
// A running member that can never again be part of a quorum gives up its proof, and waits too.
// So does one whose database differs from a majority's (agreement.go).
// Nothing is written until a quorum of the voters is a majority of all the processes.
//
// A process's standing is whether it waits or runs, and a spell is one unbroken wait. A view is
// everyone's standing at one look, and the rules above are functions of it (view.go).
// A Term is one leader's sole right to the records.
package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// lookEvery paces a member that waits for others. It sets how long a start takes.
	lookEvery = 25 * time.Millisecond
	// askTimeout is how long a paused process can delay one look at the others.
	askTimeout = 500 * time.Millisecond
	// joinTimeout covers the transfer of the largest catalog.
	joinTimeout = 2 * time.Minute
	// retryAfter follows a failure to found or to join.
	retryAfter = 200 * time.Millisecond
)

const (
	tooFew   = "waiting for more control processes to join the catalog"
	noLeader = "the catalog has no leader"
)

var errRemoved = errors.New("this member was removed")

// Config says where a member lives. etcd uses the port after each address's.
type Config struct {
	Dir       string
	Listen    string
	Advertise string
	Controls  []string // every member's advertised address
	Secrets   *secrets.Secrets
	Mark      string        // the file for it
	Remedy    func() string // tells an operator how to end a wait for a process that is down
	// StartAfresh replaces the process, when etcd can neither go on nor be stopped. It may be nil, and returns only if it fails.
	StartAfresh func(why string)
}

// A Member is one control process's part in the catalog.
type Member struct {
	Nodes, Routers Callers

	cfg    Config
	self   int // in cfg.Controls
	others []*grpc.ClientConn
	lock   *fileutil.LockedFile
	marker *marker
	proven log // to resume; zero if there is none

	id         atomic.Uint64                        // of the etcd member that it runs, or is about to resume
	vouched    atomic.Int32                         // a wire.Vouched
	hasLog     atomic.Bool                          // as it last began to wait, or since it has served. Its standing can't say, since it has none between two spells.
	latest     atomic.Pointer[string]               // the folder of the last member that had a mark, in this process or the one before
	etcd       atomic.Pointer[etcd]                 // nil while it waits
	standing   atomic.Pointer[wire.CatalogStanding] // nil between waiting and running
	awaited    atomic.Pointer[string]               // what it waits for; empty once it is a voter
	obstacle   atomic.Pointer[string]               // to its latest term; nil if that began
	handedOver atomic.Pointer[time.Time]            // when it was last out of reach as the leader
	stalled    atomic.Bool
	servedIn   atomic.Uint64 // the last founding in which this process has served, unless it has since set that log aside
	door       door
	pledges    pledges
}

// New prepares a member, and registers the calls that members make to each other.
func New(cfg Config, server grpc.ServiceRegistrar) (*Member, error) {
	cfg.Controls = slices.Compact(slices.Sorted(slices.Values(cfg.Controls)))
	m := &Member{cfg: cfg, self: slices.Index(cfg.Controls, cfg.Advertise)}
	if len(cfg.Controls)%2 == 0 {
		return nil, fmt.Errorf("--control must name 1, 3 or 5 different addresses, not %d", len(cfg.Controls))
	}
	if m.self < 0 {
		return nil, fmt.Errorf("--control must include this process's own address, %s (see --advertise)", cfg.Advertise)
	}
	if err := checkPeerPort(cfg.Listen); err != nil {
		return nil, err
	}
	var err error
	if m.lock, err = fileutil.TryLockFile(filepath.Join(cfg.Dir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, fmt.Errorf("%s can't be locked; is another process using it? %w", cfg.Dir, err)
	}
	if err := errors.Join(m.pledges.load(cfg.Dir), m.prove()); err != nil {
		return nil, err
	}
	for _, address := range cfg.Controls {
		if _, err := peerAddress(address); err != nil {
			return nil, fmt.Errorf("--control: %w", err)
		}
		conn, err := link.Dial(address, link.To(address, cfg.Secrets.TLS(secrets.Control)), quickReconnect)
		if err != nil {
			return nil, err
		}
		m.others = append(m.others, conn)
	}
	m.waitsFor("starting")
	wire.RegisterCatalogServer(server, service{m: m})
	return m, nil
}

// prove comes before the others can ask. They would give up on a member that seemed to be gone.
func (m *Member) prove() (err error) {
	var dir string
	var resumes bool
	if m.marker, dir, resumes, err = openMarker(m.cfg.Dir, m.cfg.Mark); err != nil || dir == "" {
		return err
	}
	switch last, err := readLog(dir); {
	case err == nil || m.marker.excuses(err):
		if err != nil {
			slog.Info("catalog: the last process ended between a save of its database and a write to its log", "leaving", err)
		}
		m.hasLog.Store(true)
		m.latest.Store(&dir)
		if resumes {
			m.proven = last
			m.id.Store(last.member)
		}
	case last.index > 0: // it can't run on that database, but it can be a witness
		m.latest.Store(&dir)
	default:
		m.marker.withdraw()
	}
	return nil
}

// isLatest reports whether a log is known to hold all that this process has acknowledged. That outlasts the member's right to resume.
func (m *Member) isLatest(dir string) bool {
	latest := m.latest.Load()
	return latest != nil && *latest == dir
}

// Run keeps the member in the cluster until the context ends.
func (m *Member) Run(ctx context.Context) {
	var watching sync.WaitGroup
	watched, unwatch := context.WithCancel(context.WithoutCancel(ctx)) // a stop waits for the disk too
	watching.Go(func() { m.watchDisk(watched) })
	for ctx.Err() == nil {
		err := m.live(ctx)
		if ctx.Err() == nil {
			m.waitsFor("rejoining the catalog: " + err.Error())
			wait.For(ctx, retryAfter/2+rand.N(retryAfter))
		}
	}
	for _, conn := range m.others {
		_ = conn.Close() // it fails only if it was closed already
	}
	unwatch()
	watching.Wait()
	m.pledges.mu.Lock() // a pledge that is being made still writes to the file
	m.marker.file.Close()
	m.pledges.mu.Unlock()
	_ = m.lock.Close() // nothing is written to it
}

// live is the life of one etcd member in this process. Only if the process is stopping may that member ever resume.
func (m *Member) live(ctx context.Context) (err error) {
	var e *etcd
	if last := m.proven; last.dir != "" {
		m.proven = log{}
		e, err = m.resume(ctx, last)
	} else {
		e, err = m.enter(ctx)
	}
	if err == nil {
		err = m.stay(ctx, e)
	}
	if m.etcd.Store(nil); ctx.Err() == nil {
		m.marker.withdraw()
		defer m.id.Store(0)
	}
	if e != nil {
		e.stop()
	}
	if errors.Is(err, errOutvoted) {
		m.servedIn.Store(0)
		err = errors.Join(err, setAside(e.dir, damagedPrefix, err.Error()))
	}
	return err
}

// Ready returns nil if this member votes in a cluster that can take writes, or else what it waits for.
func (m *Member) Ready() error {
	e := m.etcd.Load()
	switch awaited := *m.awaited.Load(); {
	case awaited != "":
		return errors.New(awaited)
	case e == nil || e.Server.Lead() == 0:
		return errors.New(noLeader)
	case !m.redundant(e):
		return errors.New(tooFew)
	case !e.confirmed.Load():
		return errUnconfirmed
	}
	return nil
}

// Awaited says what keeps the member out of the catalog. It is empty if nothing does, or only an election.
func (m *Member) Awaited() string {
	if awaited := *m.awaited.Load(); awaited != noLeader && m.Elected() == "" {
		return awaited
	}
	return ""
}

// Elected returns the address of the catalog's leader, or "" if none is known.
func (m *Member) Elected() string {
	if e := m.etcd.Load(); e != nil {
		if leader := e.Server.Cluster().Member(e.Server.Leader()); leader != nil {
			if i := m.indexOf(leader.PeerURLs[0]); i >= 0 {
				return m.cfg.Controls[i]
			}
		}
	}
	return ""
}

// Bytes returns the size of the member's copy of the catalog, with the history that has yet to be compacted.
func (m *Member) Bytes() int64 {
	if e := m.etcd.Load(); e != nil {
		return e.Server.Backend().SizeInUse()
	}
	return 0
}

func (m *Member) redundant(e *etcd) bool { return redundant(len(e.voters()), len(m.cfg.Controls)) }

func (m *Member) indexOf(url string) int {
	return slices.IndexFunc(m.cfg.Controls, func(address string) bool { return peerURL(address) == url || standInURL(address) == url })
}

func (m *Member) waitsFor(what string) {
	if old := m.awaited.Swap(&what); old != nil && *old != what && what != "" {
		slog.Info("catalog: " + what)
	}
}

func (m *Member) waitsForAbsent(v view) {
	if advice := m.adviceOnAbsent(v); advice != "" {
		m.waitsFor(advice)
	}
}

// adviceOnAbsent returns "" if nobody is.
func (m *Member) adviceOnAbsent(v view) string {
	absent := v.absent(m.cfg.Controls)
	if len(absent) == 0 {
		return ""
	}
	advice := "waiting for " + strings.Join(absent, " and ") + ", which may hold the latest changes, or may have another --control or --secrets"
	if m.cfg.Remedy != nil {
		advice += ". " + m.cfg.Remedy()
	}
	return advice
}

func (m *Member) run(e *etcd) {
	if !m.isLatest(e.dir) {
		m.latest.Store(nil) // the new member will make promises that the old log doesn't hold
	}
	m.id.Store(uint64(e.Server.MemberID()))
	m.etcd.Store(e)
	if err := m.cfg.Secrets.Claim(e.dir); err != nil {
		slog.Warn("catalog: a member's folder could not be marked as this cluster's", "err", err)
	}
}

// enter waits until it is safe to run etcd, and returns once this member votes.
// If it fails after starting etcd, it returns that too.
func (m *Member) enter(ctx context.Context) (*etcd, error) {
	held, err := m.awaitLogs(ctx)
	if err != nil {
		return nil, err
	}
	best, damaged := held.best, held.damaged
	members, err := m.membersIn(best)
	if err != nil {
		return nil, err
	}
	noRoom := room(m.cfg.Dir).check(ctx, best, m.look)
	vouched := m.foundLog(best.index > 0)
	m.standing.Store(&wire.CatalogStanding{
		Controls: m.cfg.Controls, Spell: rand.Uint64() | 1,
		LastTerm: best.term, LastIndex: best.index, NoRoom: noRoom != nil, Damaged: damaged,
		Vouched: wire.Vouched(vouched),
		Proven:  damaged == "" && (m.isLatest(best.dir) || m.hasKept(best)), LogMember: cmp.Or(held.witness.member, best.member), LogMembers: members,
		WitnessTerm: held.witness.term, WitnessIndex: held.witness.index,
	})
	defer m.standing.Store(nil)
	for before := (view)(nil); wait.For(ctx, lookEvery); {
		if full := room(m.cfg.Dir).check(ctx, best, m.look) != nil; full != (noRoom != nil) {
			return nil, errors.New("the room on its disk has changed") // a standing is fixed for its spell
		} else if m.vouched.Load() != vouched {
			return nil, errors.New("an operator has vouched for its disk")
		} else if full {
			m.waitsFor(noRoom.Error())
			continue
		}
		now := m.look(ctx)
		switch leader, holder, pledged := now.leader(), now.onlyCopy(), now[m.self].Pledged; {
		case leader >= 0:
			roster, err := m.knock(ctx, leader, pledged)
			if err != nil {
				m.waitsFor("waiting for its turn to join")
				break
			}
			if err := m.stopWaiting(pledged); err != nil {
				return nil, err
			}
			return m.join(ctx, roster)
		case now.founder() >= 0 && holder >= 0:
			m.waitsFor("the only copy of the catalog, in " + now[holder].Damaged + " at " + m.cfg.Controls[holder] +
				", is damaged; put back a copy of that folder, or remove it to start with no tables, and restart that process")
		case now.founder() == m.self && now.sameSpells(before):
			// Two looks that agree prove an instant at which everyone was waiting.
			if err := m.stopWaiting(pledged); err != nil {
				return nil, err
			}
			return m.found(ctx, best, now)
		default:
			m.waitsForAbsent(now)
		}
		before = now
	}
	return nil, ctx.Err()
}

func (m *Member) knock(ctx context.Context, leader int, pledged uint64) (*wire.CatalogRoster, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return wire.NewCatalogClient(m.others[leader]).Join(ctx, &wire.CatalogJoin{Address: m.cfg.Advertise, Pledged: pledged})
}

// found makes a new cluster on the best log of the view.
func (m *Member) found(ctx context.Context, best log, v view) (*etcd, error) {
	founding := max(v.nextFounding(), foundingAt(time.Now()))
	// A third look, now that it is seen to have stopped, shuts out one that has since found room and outranks it.
	v[m.self] = nil
	if !m.look(ctx).sameSpells(v) {
		return nil, errors.New("another process has moved meanwhile")
	}
	if err := m.gatherPledges(ctx, v, founding, foundingOf(best.term)); err != nil {
		return nil, err
	}
	slog.Info("catalog: founding the cluster on this process's log", "founding", founding, "term", best.term, "index", best.index)
	e, err := m.startFounder(best, founding)
	if err != nil {
		return nil, err
	}
	if err := e.awaitReady(ctx); err != nil {
		return e, err
	}
	m.run(e)
	return e, m.discardLogs(e, firstTerm(founding))
}

// join keeps the older logs until the new one has caught up, since the leader may be alone.
func (m *Member) join(ctx context.Context, roster *wire.CatalogRoster) (*etcd, error) {
	m.waitsFor("copying the catalog from its leader")
	e, err := m.startLearner(roster)
	if err != nil {
		return nil, err
	}
	m.run(e)
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	// Only the leader is asked how things stand. A learner's own list of members may
	// be from any point in the log, and it never notices that its leader has died.
	for wait.For(ctx, lookEvery) {
		leader := m.look(ctx).leader()
		if leader < 0 {
			return e, errors.New("the leader was lost meanwhile")
		}
		err := m.askPromotion(ctx, leader, e)
		if status.Code(err) == codes.NotFound {
			return e, errRemoved
		}
		if err == nil && e.catchUp(ctx) == nil {
			slog.Info("catalog: joined as a voter")
			return e, m.discardLogs(e, e.Server.Term())
		}
	}
	return e, ctx.Err()
}

func (m *Member) askPromotion(ctx context.Context, leader int, e *etcd) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := wire.NewCatalogClient(m.others[leader]).Promote(ctx, &wire.CatalogMember{Id: uint64(e.Server.MemberID())})
	return err
}

// look asks every process, this one included, where it stands.
func (m *Member) look(ctx context.Context) view {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	v := make(view, len(m.others))
	var asking sync.WaitGroup
	for i, conn := range m.others {
		asking.Go(func() {
			if i == m.self {
				v[i] = m.ownStanding()
			} else if s, err := wire.NewCatalogClient(conn).Standing(ctx, &wire.Empty{}); err == nil && slices.Equal(s.Controls, m.cfg.Controls) {
				v[i] = s
			}
		})
	}
	asking.Wait()
	return v
}

func (m *Member) ownStanding() *wire.CatalogStanding {
	s := m.standing.Load().CloneVT()
	if s == nil {
		s = &wire.CatalogStanding{Controls: m.cfg.Controls, Member: m.id.Load(), Vouched: wire.Vouched(m.vouched.Load())}
		if e := m.etcd.Load(); e != nil {
			s.Leading, s.LastTerm, s.Proven = e.leading(), e.Server.Term(), m.isLatest(e.dir)
			m.showReach(s)
		}
	}
	s.LastFounding, s.Pledged = m.pledges.highest.Load(), m.pledges.current.Load()
	return s
}
