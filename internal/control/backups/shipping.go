package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// passes is how often a round asks for the hashes that have no answer, so that a failover or a split doesn't cost a table its round.
const passes = 3

// A Shipper has tables' histories shipped to the store in rounds, for one term of the elected control process. Package shipped
// decides what a round asks and what it achieves. Bases (shipping_bases.go) and pruning (shipping_prune.go) go on beside the rounds.
type Shipper struct {
	m         *Manager
	store     *shipped.Store
	every     time.Duration
	date      func() int64
	clock     func() clusterclock.Reading
	wake      chan struct{}
	bases     *baseMaker
	edits     editQueue
	audit     fileAudit
	manifest  atomic.Pointer[latestManifest]
	inherited atomic.Pointer[wire.ShippingManifest] // stands for that until this founding has written one

	// Only Run uses these.
	described   map[uint64]uint64 // the versions of the tables' descriptions in the last manifest
	checked     time.Time         // when that was made
	owedAfterMs uint64            // the manifest's elapsed time when the last round of all tables began

	mu        sync.Mutex
	marked    uint64    // the latest round that a partition has told of, which a catalog that was lost doesn't know
	problem   string    // of the last round
	soundAt   time.Time // when it was last known that nothing is behind but what the manifest shows
	wanted    int       // tables whose recovery is on
	urgent    map[uint64]bool
	probes    map[*probe]bool
	deletions map[uint64]*deletion // by table. Only Run replaces it
}

// latestManifest is the last that this term has read or written, and when.
type latestManifest struct {
	*wire.ShippingManifest
	at time.Time
}

// Manifest returns the cluster's latest manifest, or nil if none is known yet. The caller must not change it.
func (s *Shipper) Manifest() *wire.ShippingManifest {
	if latest := s.manifest.Load(); latest != nil {
		return latest.ShippingManifest
	}
	return nil
}

// NewShipper takes the time between rounds, a clock in Unix milliseconds, and what reads the cluster's.
func NewShipper(m *Manager, every time.Duration, date func() int64, clock func() clusterclock.Reading) *Shipper {
	s := &Shipper{m: m, every: every, date: date, clock: clock, wake: make(chan struct{}, 1), soundAt: time.Now(), urgent: map[uint64]bool{}, probes: map[*probe]bool{}}
	if m.Pasts.shipper = s; m.store != nil {
		s.store = shipped.In(m.store.Archive)
	}
	s.bases = &baseMaker{
		m: m, store: s.store, hurry: s.Wake, byID: map[string]*baseRun{},
		first: semaphore.NewWeighted(basesAtOnce), later: semaphore.NewWeighted(basesAtOnce),
	}
	return s
}

// Wake brings a round forward for the tables that have yet to be restorable.
func (s *Shipper) Wake() { wait.Wake(s.wake) }

// pause is what a round waits, for each pass so far, before it asks again. That is about a failover's time.
func (s *Shipper) pause() time.Duration { return min(s.every/4, time.Second) }

// work is how long nodes may spend on a round. Waiting for one that has stopped takes up to two thirds more.
func (s *Shipper) work() time.Duration { return max(s.every/2, 3*time.Second) }

// Run ships until the term ends. Between the rounds of all tables come others, for those that the last has left behind.
func (s *Shipper) Run(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	defer s.bases.running.Wait()
	if s.store != nil {
		beside.Go(func() { s.prune(ctx) })
		beside.Go(func() { s.audit.run(ctx, s) })
	}
	for due, next := time.Now(), time.Duration(0); ; {
		select {
		case <-time.After(min(time.Until(due), next)):
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		all := !began.Before(due)
		if all {
			due, s.owedAfterMs = began.Add(s.every), s.Manifest().GetElapsedMs()
		}
		backlog, err := s.round(ctx, all)
		if next = s.every; backlog {
			next = 0
		} else if err != nil {
			next = s.every / 4
		}
		if next = min(next, s.deletionsDue()); ctx.Err() == nil {
			s.note(err)
		}
		// Each round writes the whole manifest, so with many tables it must not follow the last at once.
		wait.For(ctx, min(max(2*time.Since(began), firstPause), s.every/12))
	}
}

// round ships every table, or only those that are owed a round. It reports whether there is more to do at once.
func (s *Shipper) round(ctx context.Context, all bool) (backlog bool, err error) {
	var sources []controller.Source
	var endings []*wire.Table
	var line uint64
	ended, last := map[uint64]wire.ShippedTable_Ending{}, s.Manifest()
	if err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		sources = c.Shipping.Sources(s.described)
		line, _ = c.Shipping.Line()
		endings = c.Shipping.Endings()
		for _, t := range endings {
			if why := c.Shipping.Ending(t.Id); why != wire.ShippedTable_NOT_ENDED && shipped.Find(last, t.Id) == nil {
				ended[t.Id] = why
			}
		}
		for _, t := range last.GetTables() {
			if why := c.Shipping.Ending(t.Table.Id); why != t.Ending && why != wire.ShippedTable_NOT_ENDED {
				ended[t.Table.Id] = why
			}
		}
		return nil
	}); err != nil {
		return false, err
	}
	endsUs, err := s.followDeletions(ctx, last, sources)
	if err != nil {
		return false, err
	}
	for id := range endsUs {
		ended[id] = wire.ShippedTable_DELETED
	}
	s.mu.Lock()
	urgent := s.urgent
	s.wanted, s.urgent = len(sources), map[uint64]bool{}
	s.mu.Unlock()
	asked := slices.DeleteFunc(slices.Clone(sources), func(t controller.Source) bool {
		entry := shipped.Find(last, t.ID)
		if t.Deleting != "" {
			return s.deletions[t.ID] == nil || endsUs[t.ID] != 0 || !t.Closed && !all
		}
		owed := all || urgent[t.ID] || !shipped.Restorable(entry) || shipped.OpenWindow(entry).ElapsedMs <= s.owedAfterMs
		return len(t.Partitions) == 0 || !owed
	})
	switch {
	case len(sources) == 0 && (s.store == nil || line == 0):
		return false, nil
	case s.store == nil:
		return false, errors.New(noStore)
	case last != nil && len(asked)+len(ended)+len(endings) == 0 && (!all || len(last.Tables) == 0 && !s.edits.any()):
		return false, nil
	}
	if last != nil {
		err = s.store.CheckManifest(ctx, last.Line, last.Round)
	}
	if last == nil || errors.Is(err, fs.ErrNotExist) { // the store has been emptied, or isn't mounted
		if last == nil && len(asked) == 0 && slices.ContainsFunc(sources, func(t controller.Source) bool { return t.Unsure }) {
			return false, errNothingToShip // only its partitions' marks can tell a copy from a power cut
		}
		err = s.open(ctx, asked)
		return err == nil, err
	} else if err != nil {
		return false, err
	}
	return s.ship(ctx, last, sources, asked, endings, ended, endsUs)
}

// afterMarks notes a round that has been used, and returns the latest such.
func (s *Shipper) afterMarks(round uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.marked = max(s.marked, round)
	return s.marked
}

// begin takes the manifest that a round goes on from, which may be nil.
func (s *Shipper) begin(ctx context.Context, last *wire.ShippingManifest) (line, round uint64, err error) {
	after := s.afterMarks(last.GetRound())
	err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		line, round = c.Shipping.BeginRound(last.GetLine(), after)
		return nil
	})
	return line, round, err
}

func (s *Shipper) ship(ctx context.Context, last *wire.ShippingManifest, sources, asked []controller.Source, endings []*wire.Table, ended map[uint64]wire.ShippedTable_Ending, endsUs map[uint64]uint64) (backlog bool, err error) {
	line, number, err := s.begin(ctx, last)
	if err != nil {
		return false, err
	}
	began, bases, edits := time.Now(), s.bases.sealed(), s.edits.peek()
	r := shipped.NewRound(last, number, uint64(began.Sub(s.checked).Milliseconds()), s.date())
	described, partitions := map[uint64]uint64{}, map[uint64][]controller.SourcePartition{}
	for _, t := range endings {
		if shipped.Find(last, t.Id) == nil {
			r.Describe(t)
		}
	}
	for _, t := range sources {
		if described[t.ID] = t.Version; t.Table != nil {
			r.Describe(t.Table)
		}
		r.Resize(t.ID, t.Bytes)
	}
	for _, edit := range edits {
		edit(r)
	}
	for id, why := range ended {
		r.End(id, why, s.goneAfter(endsUs[id]))
	}
	for _, t := range asked {
		planned := make([]shipped.Partition, len(t.Partitions))
		for i, p := range t.Partitions {
			planned[i] = shipped.Partition{Hashes: p.Hashes, Generation: p.Generation}
		}
		r.Include(t.ID, planned)
		partitions[t.ID] = t.Partitions
	}
	probes := s.openProbes()
	trouble := s.cover(ctx, r, &wire.ShipRequest{Url: s.m.store.url, Line: line, Round: number, LastRound: last.Round}, partitions)
	for _, p := range probes {
		p.take(r)
	}
	clock := s.clock()
	r.ReadClock(clock.Record, clock.Known, clock.LatestUs)
	next, err := r.Close(ctx, s.store, bases, shipped.BasesFor(uint64(s.every.Milliseconds())))
	if err != nil {
		return false, err
	}
	for _, t := range r.Broken() {
		slog.Warn("a table's history has a gap, and no time in it can be restored", "table", t.Name)
		s.Wake()
	}
	s.edits.drop(len(edits))
	s.described, s.checked = described, began
	s.manifest.Store(&latestManifest{next, began})
	s.bases.follow(ctx, next)
	if slices.ContainsFunc(next.Tables, func(t *wire.ShippedTable) bool {
		return bases[shipped.Find(last, t.Table.Id).GetMaking()] != nil && t.Making == "" && !shipped.Restorable(t)
	}) {
		time.AfterFunc(time.Second, s.Wake) // its base ended within this second
	}
	if len(endings) > 0 {
		err = s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			c.Shipping.ForgetEndings(endings)
			return nil
		})
	}
	return r.Backlogged(), cmp.Or(trouble, err, s.letGo(ctx, slices.Collect(maps.Keys(endsUs))))
}

// cover asks for every hash of the round's tables. It returns why some have no answer.
func (s *Shipper) cover(ctx context.Context, r *shipped.Round, request *wire.ShipRequest, partitions map[uint64][]controller.SourcePartition) (trouble error) {
	late := time.Now().Add(s.work())
	for pass := 1; ; pass++ {
		orders := map[string][]*wire.ShipOrder{}
		for _, id := range r.Unanswered() {
			for _, p := range partitions[id] {
				for _, order := range r.Orders(id, p.Hashes) {
					order.FreesRoom = s.deletions[id] != nil
					orders[p.Leader] = append(orders[p.Leader], order)
				}
			}
		}
		trouble = s.ask(ctx, request, orders, late, r.Take)
		left := r.Unanswered()
		if len(left) == 0 {
			return nil
		}
		if pass == passes || time.Now().After(late) || !wait.For(ctx, time.Duration(pass)*s.pause()) {
			return cmp.Or(trouble, errors.New("a partition has changed each time that it was asked"))
		}
		if err := s.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			for _, id := range left {
				partitions[id] = c.Shipping.Partitions(id)
			}
			return nil
		}); err != nil {
			return err
		}
	}
}

// ask makes one call to each node, and passes on the answers one at a time. It returns some reason for those that are missing.
func (s *Shipper) ask(ctx context.Context, request *wire.ShipRequest, orders map[string][]*wire.ShipOrder, late time.Time, take func(*wire.ShipOrder, *wire.Shipment)) (trouble error) {
	ctx, cancel := context.WithDeadline(ctx, late.Add(s.work()*2/3))
	defer cancel()
	var calls sync.WaitGroup
	var taking sync.Mutex
	for address, orders := range orders {
		if len(orders) == 0 {
			continue
		}
		calls.Go(func() {
			own := request.CloneVT()
			own.Orders, own.WorkMs = orders, uint32(max(time.Until(late), 0).Milliseconds())
			response, err := s.call(ctx, address, own)
			taking.Lock()
			defer taking.Unlock()
			trouble = cmp.Or(trouble, err)
			for i, shipment := range response.GetShipments() {
				for _, m := range shipment.Marks {
					s.afterMarks(m.Round)
				}
				if shipment.Problem == "" {
					take(orders[i], shipment)
				} else if trouble == nil {
					trouble = fmt.Errorf("node %s: %s", address, shipment.Problem)
				}
			}
		})
	}
	calls.Wait()
	return trouble
}

func (s *Shipper) call(ctx context.Context, address string, request *wire.ShipRequest) (response *wire.ShipResponse, err error) {
	if address == "" {
		return nil, errNoLeader
	}
	agent, err := s.m.dial(address)
	if err == nil {
		response, err = agent.Ship(ctx, request)
	}
	if err != nil {
		return nil, fmt.Errorf("node %s: %s", address, status.Convert(err).Message())
	}
	return response, nil
}

func (s *Shipper) note(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || s.wanted == 0 {
		s.problem, s.soundAt = "", time.Now()
		return
	}
	if s.problem == "" {
		slog.Warn("a round of shipping has fallen short", "err", err)
	}
	s.problem = status.Convert(err).Message()
}

// A Lag says how far behind the latest restorable times are.
type Lag struct {
	Behind  time.Duration // of the table that is furthest
	Table   string
	Waiting int // tables whose recovery is on, and that have no restorable time since their last gap
}

// Lag goes by the cluster's clock, and also by the time since a table's last whole round, in case its timestamps are ahead.
func (s *Shipper) Lag() (lag Lag) {
	s.mu.Lock()
	defer s.mu.Unlock()
	latest := s.manifest.Load()
	if lag.Waiting = s.wanted; latest == nil {
		if s.wanted > 0 {
			lag.Behind = time.Since(s.soundAt)
		}
		return lag
	}
	clock, elapsedMs := s.clock(), int64(latest.ElapsedMs)+time.Since(latest.at).Milliseconds()
	for _, t := range latest.Tables {
		if !shipped.Restorable(t) {
			continue
		}
		w := shipped.OpenWindow(t)
		toUs := cmp.Or(shipped.Misdated(t).GetFromUs(), w.ToUs)
		if clock.Disputed != 0 {
			toUs = min(toUs, clock.Record.GetAgreedUs())
		}
		if behind := time.Duration(max(int64(clock.EarliestUs/1000)-int64(toUs/1000), elapsedMs-int64(w.ElapsedMs))) * time.Millisecond; behind > lag.Behind {
			lag.Behind, lag.Table = behind, t.Table.Name
		}
		lag.Waiting = max(lag.Waiting-1, 0)
	}
	return lag
}

// HeldUp describes what keeps tables from being restorable, once that has lasted.
func (s *Shipper) HeldUp() (problems []string) {
	lag := s.Lag()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.problem != "" && time.Since(s.soundAt) > 2*s.every {
		problems = append(problems, fmt.Sprintf("shipping changes for point-in-time recovery, %v behind: %s", lag.Behind.Round(time.Second), s.problem))
	}
	for _, t := range s.Manifest().GetTables() {
		if end := s.misdatedUntil(t); end != "" { // one table is named, since as a rule many are
			problems = append(problems, fmt.Sprintf("point-in-time recovery of tables such as %s: %s. Use backups meanwhile", t.Table.Name, end))
			break
		}
	}
	return slices.Concat(problems, s.deletionsHeldUp(), s.audit.heldUp(), s.bases.heldUp())
}
