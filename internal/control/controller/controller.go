package controller

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// RetryEvery is how often Flush should be called when nothing else happens.
	RetryEvery = 50 * time.Millisecond
	// reviewEvery paces everything that looks at all nodes.
	reviewEvery = 500 * time.Millisecond
	// planRest, times as long as a plan took, passes before the next. Reports wait while one is made, and must have most of the time.
	planRest = 3
)

// Policy holds the flags of control that decide things. Every control process should have the same.
type Policy struct {
	Ceiling       uint64        `default:"10000" help:"Hard limit of one partition, in units a second, reads and writes together."`
	DefaultBudget uint64        `placeholder:"N" help:"Read budget and write budget, in units a second, of a PAY_PER_REQUEST table that names none (default: 40000)."`
	SplitBytes    uint64        `default:"1073741824" help:"Size at which a partition splits."`
	Grace         time.Duration `placeholder:"TIME" help:"How long a node may be down, full or slow before its replicas are rebuilt elsewhere (default: as long as the rebuild would take, from 20s to 30m)."`
	MergeAfter    time.Duration `default:"5m" help:"How long partitions that were split for heat stay apart once they have cooled."`
	// EncryptedAtRest lets tools that insist on SSESpecification make tables. It encrypts nothing, and is off by default because only
	// the operator knows whether it is true. Turn it on once every --dir and the store of backups are encrypted. See journal/on-demand.md.
	EncryptedAtRest bool `help:"Declares that the disks of all nodes and control processes, and the store of backups, are encrypted. Tables may then ask for SSESpecification."`
}

// Config is what a Controller is made from, besides the records.
type Config struct {
	Policy
	FirstKey *wire.AccessKey // for a new catalog
	Founding uint64          // the number of the catalog's latest founding, which is higher than that of any copy it was founded on
	Rand     *rand.Rand      // also draws hash seeds, so it must be unpredictable in production
	Log      *slog.Logger
	Level    *level.Gate  // the process's, which an old catalog may be behind
	CellSize int          // zero for placement.CellSize; only tests have another
	Controls []string     // the addresses of all control processes
	Date     func() int64 // milliseconds since 1970, for the history and for the dates of signatures; nil stops that clock
	// ClockSetting returns the number of the latest setting of the clock that dates writes. It may be nil.
	ClockSetting func() uint64
	// EscrowKey encrypts what control leaves with the nodes.
	EscrowKey [32]byte
	// OwnerPlans has Flush return each [Plan] unmade, for an owner that answers routers meanwhile.
	OwnerPlans bool
	// SideBySide, if set, calls do for each number below n, on any goroutines, and waits for them. Open uses it.
	SideBySide func(n int, do func(i int))
}

// A Controller joins the parts that doc.go lists. It holds no state of theirs: it passes
// each call to its owner, and tells one part what another has learned. Its time starts at zero.
type Controller struct {
	Keys        *Keyring
	Revocations *Revocations
	Sessions    Sessions
	Backups     *Backups
	BackupSets  *BackupSets
	BackupCuts  *BackupCuts
	Shipping    *Shipping
	Limits      *Limits
	Losses      *Losses
	Levels      *Levels
	Escrow      *Escrow
	Usage       *Usage
	Maps        Maps

	cfg           Config
	out           *outbox
	changes       *changelog
	allowances    *allowances
	decisions     *decisions
	earlier       *earlierWrites
	uptime        uptime
	placement     *placement.Cluster
	nodes         *nodeSet
	tables        *tableSet
	leftovers     *leftovers
	partitions    *partitionMap
	health        *healthCounts
	directories   *directories
	lifecycle     *lifecycle
	roll          *rollCall
	cells         *cellSet
	catchUp       *catchUp
	strays        *strays
	indexes       *globalIndexes
	credit        *splitCredit
	merger        *merger
	preparations  *preparations
	streams       *streams
	enlargements  *enlargements
	onDemand      *onDemand
	confirmations *confirmations
	history       *history
	processes     *processSet
	firstPlan     Plan // until the first Flush
	nextPlan      time.Duration
	nextReview    time.Duration
	nextCensus    time.Duration
	shortfalls    shortfalls
}

func newController(cfg Config) *Controller {
	cfg.MergeAfter = max(cfg.MergeAfter, leastMergeAfter)
	s := &Controller{cfg: cfg, out: new(outbox), changes: newChangelog(), placement: placement.New(cfg.Rand)}
	s.placement.SetCellSize(cfg.cellSize())
	s.placement.SetGrace(cmp.Or(cfg.Grace, leastGrace), cmp.Or(cfg.Grace, mostGrace))
	s.Keys = &Keyring{out: s.out, changes: s.changes}
	s.decisions = newDecisions(s.out, &s.uptime, s.date)
	s.earlier = &earlierWrites{
		byName: map[string]*wire.EarlierWrites{}, forgotten: map[string]*wire.ForgottenDates{},
		uptime: &s.uptime, date: s.date, out: s.out,
	}
	s.allowances = &allowances{fullAt: map[string]time.Duration{}, out: s.out}
	s.history = newHistory(s.out)
	s.processes = &processSet{byAddress: map[string]*process{}, lags: streamLags{}, history: s.history, out: s.out}
	for _, address := range cfg.Controls {
		s.processes.byAddress[address] = &process{Process: &wire.Process{Role: wire.Process_CONTROL, Address: address}}
	}
	s.nodes = &nodeSet{history: s.history, byAddress: map[string]*node{}, placement: s.placement, out: s.out, log: cfg.Log}
	s.Levels = &Levels{current: cfg.Level.Level(), nodes: s.nodes, processes: s.processes, history: s.history, out: s.out}
	s.history.allows = s.Levels.allows
	s.tables = newTableSet(s.out, s.changes)
	s.Usage = &Usage{tables: s.tables, out: s.out}
	s.Maps = Maps{tables: s.tables, routes: s.Routes}
	s.leftovers = &leftovers{dropOrder: s.tables.dropOrder, nodes: s.nodes, out: s.out}
	s.Limits = &Limits{
		keys: s.Keys, tables: s.tables, tallies: &tallies{byPatterns: map[string]*tally{}, tables: s.tables},
		leftovers: s.leftovers, placement: s.placement, reserving: map[*table]struct{}{},
	}
	s.partitions = &partitionMap{history: s.history, window: cfg.MergeAfter, tables: s.tables, placement: s.placement, out: s.out}
	s.health = &healthCounts{nodes: s.nodes}
	s.directories = &directories{regrouped: true, stale: map[*table]struct{}{}, tables: s.tables, nodes: s.nodes, placement: s.placement}
	s.lifecycle = &lifecycle{
		unsettled: map[*table]struct{}{}, due: map[*table]struct{}{},
		policy: cfg.Policy, founding: cfg.Founding, random: cfg.Rand, directories: s.directories,
		tables: s.tables, partitions: s.partitions, nodes: s.nodes, earlier: s.earlier, leftovers: s.leftovers, out: s.out,
	}
	s.streams = &streams{kept: map[*table]struct{}{}, policy: cfg.Policy, date: s.date, uptime: &s.uptime, levels: s.Levels, tables: s.tables, lifecycle: s.lifecycle}
	s.lifecycle.streamsArrived = s.streams.arrived
	s.Losses = &Losses{
		date: s.date, tables: s.tables, nodes: s.nodes, partitions: s.partitions, directories: s.directories, out: s.out,
		processes: s.processes, lifecycle: s.lifecycle, streams: s.streams,
	}
	s.credit = &splitCredit{wanting: map[*table]struct{}{}, tables: s.tables, ask: s.lifecycle.ask}
	s.merger = &merger{surplus: map[*table]struct{}{}, after: cfg.MergeAfter, tables: s.tables, placement: s.placement, out: s.out, take: s.takeStep}
	s.preparations = &preparations{
		byTable: map[*table]*spreading{}, due: map[*table]struct{}{}, date: s.date, tables: s.tables, lifecycle: s.lifecycle, placement: s.placement,
		merger: s.merger, reserve: s.reserveIfLimited, take: s.takeStep,
	}
	s.enlargements = &enlargements{byTable: map[*table]*enlargement{}, tables: s.tables, placement: s.placement, take: s.takeStep}
	s.onDemand = &onDemand{old: map[*table]struct{}{}, policy: cfg.Policy, levels: s.Levels, tables: s.tables, lifecycle: s.lifecycle, reconsider: s.reconsider}
	s.confirmations = &confirmations{held: map[*table]map[claim]*wire.PartitionStatus{}, nodes: s.nodes, out: s.out, log: cfg.Log, accept: s.observeReported}
	s.Losses.confirmations = s.confirmations
	s.Backups = &Backups{jobs: map[uint64]*wire.BackupJob{}, progress: map[uint64][]*wire.BackupManifest{}, tables: s.tables, nodes: s.nodes, lifecycle: s.lifecycle, streams: s.streams, earlier: s.earlier, levels: s.Levels, out: s.out, log: cfg.Log}
	s.Shipping = &Shipping{endings: map[uint64]*wire.Table{}, founding: cfg.Founding, random: cfg.Rand, tables: s.tables, lifecycle: s.lifecycle, levels: s.Levels, out: s.out}
	cuts := &cutNumbers{founding: cfg.Founding, out: s.out}
	s.BackupSets = &BackupSets{record: new(wire.BackupSetRecord), cuts: cuts, backups: s.Backups, tables: s.tables, levels: s.Levels, out: s.out}
	s.BackupCuts = &BackupCuts{keepers: map[*partition]bool{}, numbers: cuts, backups: s.Backups, sets: s.BackupSets, tables: s.tables, out: s.out}
	s.roll = &rollCall{founding: cfg.Founding, nodes: s.nodes}
	s.Escrow = &Escrow{
		record: newEscrowRecord(), held: map[*node]*holding{}, strangers: strangers{}, founding: cfg.Founding, cipher: escrowCipher(cfg.EscrowKey),
		nodes: s.nodes, roll: s.roll, levels: s.Levels, out: s.out, log: cfg.Log, advanced: s.lifecycle.retrySoon,
	}
	s.lifecycle.escrow, s.Keys.escrow, s.Levels.caughtUp = s.Escrow, s.Escrow, s.Escrow.isCaughtUp
	s.Revocations = &Revocations{
		held: map[*node]*wire.Revocations{}, sending: map[*node]bool{},
		keys: s.Keys, firstKey: cfg.FirstKey, date: s.date, nodes: s.nodes, escrow: s.Escrow, out: s.out, log: cfg.Log,
	}
	s.Keys.revoking = s.Revocations.add
	s.Sessions = Sessions{keys: s.Keys, escrow: s.Escrow, levels: s.Levels, allowances: s.allowances}
	s.cells = &cellSet{nodes: s.nodes, roll: s.roll, directories: s.directories}
	s.catchUp = &catchUp{
		founding: cfg.Founding, behind: map[*table]*inquiry{}, due: map[*table]struct{}{},
		tables: s.tables, nodes: s.nodes, roll: s.roll, escrow: s.Escrow, lifecycle: s.lifecycle, decisions: s.decisions, backups: s.Backups, out: s.out, log: cfg.Log, reconsider: s.reconsider,
	}
	s.strays = &strays{
		byID: map[uint64]*stray{}, byName: map[string][]*stray{}, due: map[*stray]struct{}{}, adopting: map[*stray]struct{}{}, awaited: map[*node]map[*stray]struct{}{},
		tables: s.tables, nodes: s.nodes, partitions: s.partitions, directories: s.directories, earlier: s.earlier, roll: s.roll, strangers: s.Escrow.strangers, catchUp: s.catchUp, out: s.out, log: cfg.Log,
	}
	s.indexes = &globalIndexes{
		pending: map[*table]struct{}{}, due: map[*table]struct{}{}, policy: cfg.Policy, random: cfg.Rand, date: s.date,
		tables: s.tables, nodes: s.nodes, lifecycle: s.lifecycle, strays: s.strays, directories: s.directories, log: cfg.Log, limits: s.Limits, reconsider: s.reconsider,
	}
	s.Escrow.contents = escrowContents{
		keys: s.Keys, revocations: s.Revocations, firstKey: cfg.FirstKey, nodes: s.nodes, decisions: s.decisions, tables: s.tables, lifecycle: s.lifecycle, catchUp: s.catchUp, strays: s.strays,
		earlier: s.earlier, backups: s.Backups, sets: s.BackupSets, log: cfg.Log,
	}
	s.BackupSets.strayNames = s.strays.names
	s.lifecycle.advanced = s.indexes.consider
	s.tables.checkFree, s.tables.checkAllKnown = s.strays.checkFree, s.strays.checkAllKnown
	return s
}

// Output is what Flush leaves for the owner to do.
type Output struct {
	Plan *Plan // nil unless one is due, and the owner makes them
	Work
	Level   level.Level // the cluster's, of which others may be told once the records are committed
	Cluster uint64      // likewise: see level.Gate.Cluster
}

// Flush does what earlier calls have left, and whatever is due.
func (s *Controller) Flush(now time.Duration) Output {
	if first := s.firstPlan; first.make != nil {
		s.firstPlan = Plan{}
		return Output{Plan: &first, Level: s.Levels.current, Cluster: s.Escrow.record.Origin, Work: s.out.take()}
	}
	var plan *Plan
	if now >= s.nextReview {
		s.nextReview = now + reviewEvery
		plan = s.review(now)
	}
	if plan != nil && !s.cfg.OwnerPlans {
		plan.Make()
		plan.Follow(now)
		plan = nil
	}
	s.strays.flush(now)
	s.Escrow.callRoll(now)
	s.catchUp.flush(now)
	s.Revocations.flush(now)
	if s.nodes.warm(now) {
		s.preparations.flush(now)
	}
	s.directories.flush(now)
	s.lifecycle.flush(now)
	s.indexes.flush(now)
	s.decisions.flush(now)
	s.Escrow.flush(now)
	return Output{Plan: plan, Level: s.Levels.current, Cluster: s.Escrow.record.Origin, Work: s.out.take()}
}

// review returns the plan that is to follow it, if any.
func (s *Controller) review(now time.Duration) (plan *Plan) {
	s.tickHistory(now)
	s.allowances.review(now)
	s.processes.review(now, s.nodes)
	s.nodes.review(now)
	s.Levels.review(now)
	s.cells.review(now)
	s.strays.review()
	s.catchUp.review()
	s.Revocations.review()
	s.Escrow.review(now)
	s.indexes.review(now)
	s.streams.review(now)
	s.onDemand.review()
	s.leftovers.review(now)
	s.Limits.review(now)
	s.recordOutages(now)
	s.credit.review(now)
	s.earlier.review(now)
	if s.Escrow.caughtUp { // or it would release the cuts of backups that it has missed
		s.BackupCuts.review()
	}
	if s.nodes.warm(now) && now >= s.nextPlan {
		s.placement.SpreadRefills(s.Levels.allows(level.SpreadRefills))
		var steps []placement.Step
		plan = &Plan{
			make: func() { steps = s.placement.Plan(now) },
			follow: func(made time.Duration) {
				s.nextPlan, now = made+planRest*(made-now), made
				for _, step := range steps {
					s.takeStep(now, step)
				}
				s.preparations.review(now)
				s.enlargements.review(now)
				s.merger.review(now)
			},
		}
	}
	return plan
}

// reconsider tells the parts that work from a table's description that this is new to them.
func (s *Controller) reconsider(t *table) {
	s.merger.consider(t)
	s.preparations.consider(t)
	s.enlargements.consider(t)
	s.onDemand.consider(t)
	s.streams.consider(t)
	s.indexes.consider(t)
}

func (s *Controller) date() int64 {
	if s.cfg.Date == nil {
		return 0
	}
	return s.cfg.Date()
}

func (s *Controller) tickHistory(now time.Duration) {
	if s.cfg.Date != nil {
		s.history.tick(now, s.cfg.Date()/1000)
	}
}

// Cursor moves whenever Changes has something new to tell.
func (s *Controller) Cursor() uint64 { return s.changes.cursor }

// Changes returns what has happened since the cursor.
func (s *Controller) Changes(cursor uint64) *wire.Changes {
	changes := s.changes.since(cursor)
	if keys := s.Keys.record; changes.LostTrack || cursor < keys.Changed {
		changes.Keys = &wire.AccessKeyList{Keys: slices.Clone(keys.Keys), Revocations: keys.Revocations}
	}
	return changes
}
