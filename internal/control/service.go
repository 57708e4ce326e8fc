package control

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/backups"
	"heatsink/internal/control/catalog"
	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/control/usage"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// settleWait lets a caller's first DescribeTable find the table ACTIVE. The waiters
	// in AWS's SDKs would otherwise sleep for 20 seconds.
	settleWait = 2 * time.Second
	// surveyWait is how long a paused leader can delay DescribePartitions or RebuildMap.
	surveyWait = 500 * time.Millisecond
	// maxSurveys is how many surveys may be under way, each of which holds a table's whole map. Routers bound those that wait.
	maxSurveys = 32
	// watchGap bounds each router's calls while tables are changing fast.
	watchGap = 50 * time.Millisecond
	// timeHold paces a router that asks for the time until the nodes have agreed on it.
	timeHold = 150 * time.Millisecond
	// openingHold ends before a caller would take this process for silent.
	openingHold = time.Second
	// reopenAfter follows a failure to read the catalog.
	reopenAfter = time.Second
)

var errDeposed = status.Error(codes.Unavailable, "no control process is elected")

// service answers control.proto's calls from the present leader, if there is one.
type service struct {
	wire.UnimplementedControlServer
	wire.UnimplementedOperatorServer
	cfg     Config
	secrets *secrets.Secrets
	member  *catalog.Member
	peers   *client.Client
	metrics *metrics
	level   *client.LevelKeeper
	backups *backups.Store // nil without --backups
	places  backups.Places
	usage   *usage.Folder
	leader  atomic.Pointer[leader]
	opening atomic.Pointer[chan struct{}] // closed once the latest term is being served, or has failed to begin
	time    *timekeeper
}

func (s *service) serveTerm(ctx context.Context, term *catalog.Term) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	began, opening := time.Now(), make(chan struct{})
	s.opening.Store(&opening)
	st, err := s.openController(ctx, term)
	if err != nil {
		close(opening)
		slog.Error("elected, but can't read the catalog", "err", err)
		s.level.StopIfUnknown(err)
		wait.For(ctx, reopenAfter)
		return
	}
	l := &leader{
		ctx: ctx, term: term, metrics: s.metrics, level: s.level.Gate, controller: st, lost: st.Lost(),
		wake: make(chan struct{}, 1), changed: make(chan struct{}), settling: map[uint64]chan struct{}{},
		surveys: make(chan struct{}, maxSurveys), fullReports: newFullReports(),
	}
	l.status.term, l.status.work = ctx, func() (*wire.ClusterStatus, time.Duration, error) { return s.describeCluster(l) }
	l.maps = newMapsSnapshots(l)
	l.sender = newSender(ctx, s.secrets.TLS(secrets.Node), l.answer)
	l.sender.level, l.sender.peers = s.level.Gate, s.peers
	l.sender.others = slices.DeleteFunc(slices.Clone(s.cfg.Control), func(address string) bool { return address == s.cfg.Advertise })
	l.backups = backups.NewManager(s.backups, l.decide, l.sender.backupAgent)
	l.backups.Transfers.Use(s.places, s.time.date)
	l.sets = backups.NewSets(l.backups, s.cfg.Schedule, s.time.date, s.cfg.Control...)
	l.shipper = backups.NewShipper(l.backups, s.cfg.ShipEvery, s.time.date, s.time.clusterClock)
	var managing sync.WaitGroup
	err = l.run(term.Commit, func() {
		managing.Go(func() { l.backups.Run(ctx) })
		managing.Go(func() { l.sets.Run(ctx) })
		managing.Go(func() { l.shipper.Run(ctx) })
		managing.Go(func() { s.keepLedger(l) })
		managing.Go(func() { s.member.WatchReach(ctx, term) })
		s.leader.Store(l)
		close(opening)
		slog.Info("elected", "loaded_in", time.Since(began))
	})
	s.level.StopIfUnknown(err)
	s.leader.Store(nil)
	end()
	managing.Wait()
	l.sender.close()
	slog.Info("no longer elected", "because", err)
}

func (s *service) openController(ctx context.Context, term *catalog.Term) (*controller.Controller, error) {
	records, err := term.Load(ctx, controller.Stretches...)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	return controller.Open(controller.Config{
		Policy: s.cfg.Policy, Founding: term.FoundingNumber(), Rand: rand.New(rand.NewChaCha8(seed)), Log: slog.Default(), Controls: s.cfg.Control, Date: s.time.date,
		ClockSetting: func() uint64 { return s.time.clusterClock().Record.Number() },
		Level:        s.level.Gate, OwnerPlans: true, SideBySide: sideBySide, EscrowKey: *s.secrets.EscrowKey(),
		FirstKey: &wire.AccessKey{
			Id: s.secrets.AccessKey, Secret: string(s.secrets.SecretKey), Tables: []string{"*"}, Read: true, Write: true, Admin: true,
			Comment: "made by heatsink init", CreatedMs: s.time.date(),
		},
	}, records)
}

func sideBySide(n int, do func(i int)) {
	var doing sync.WaitGroup
	for part, parts := 0, runtime.GOMAXPROCS(0); part < parts; part++ {
		doing.Go(func() {
			for i := part * n / parts; i < (part+1)*n/parts; i++ {
				do(i)
			}
		})
	}
	doing.Wait()
}

func (s *service) ready() error {
	if s.member.Stalled() {
		return errors.New("the disk has stalled")
	}
	if err := s.member.Ready(); err != nil {
		return err
	}
	if s.member.Elected() == s.cfg.Advertise && s.leader.Load() == nil {
		return errors.New(cmp.Or(s.member.Obstacle(), "reading the catalog"))
	}
	return nil
}

// elected returns the leader, or an error that sends the caller elsewhere.
func (s *service) elected(ctx context.Context) (*leader, error) {
	if l := s.leader.Load(); l != nil && l.ctx.Err() == nil { // one whose commit hangs outlasts its term
		return l, nil
	}
	hint(ctx, s.member.Elected())
	if awaited := s.member.Awaited(); awaited != "" {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(client.AwaitedTrailer, awaited)) // it is only shown to operators
	}
	return nil, errDeposed
}

// electedSoon is elected for the calls that requests may be waiting for. They are held while the catalog is being read,
// so that they are first in line, and their callers aren't pausing between tries.
func (s *service) electedSoon(ctx context.Context) (*leader, error) {
	if opening := s.opening.Load(); opening != nil {
		select {
		case <-*opening:
		case <-time.After(openingHold):
		case <-ctx.Done():
		}
	}
	return s.elected(ctx)
}

func hint(ctx context.Context, elected string) {
	_ = grpc.SetTrailer(ctx, metadata.Pairs(client.ElectedTrailer, elected)) // the client can do without
}

// call is decide for a call that may have come to the wrong process.
func call[T any](ctx context.Context, s *service, f func(*controller.Controller, time.Duration) (T, error)) (none T, _ error) {
	l, err := s.elected(ctx)
	if err != nil {
		return none, err
	}
	answer, err := decide(ctx, l, f)
	return answer, keepCaller(ctx, err)
}

// keepCaller has the caller try again here, and learn the reason, if it is the controller that can't answer yet.
func keepCaller(ctx context.Context, err error) error {
	if status.Code(err) == codes.Unavailable && err != errDeposed {
		hint(ctx, client.Self)
	}
	return err
}

// changeCluster makes a change whose answer is empty.
func (s *service) changeCluster(ctx context.Context, change func(*controller.Controller, time.Duration) error) (*wire.Empty, error) {
	origin := client.OriginOf(ctx)
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		return controller.Once(st, now, origin,
			func() (*wire.Empty, error) { return &wire.Empty{}, change(st, now) },
			func(*wire.Decision) (*wire.Empty, error) { return &wire.Empty{}, nil })
	})
}

// ConfirmSpare answers a node that can't read its store, and would set it aside.
func (s *service) ConfirmSpare(ctx context.Context, node *wire.Identity) (*wire.Empty, error) {
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		return &wire.Empty{}, st.SpareStores().ConfirmSpare(now, node.GetAddress())
	})
}

// changeTable makes a change, and gives the table's partitions a moment to follow.
func (s *service) changeTable(ctx context.Context, name string, change func(st *controller.Controller, now time.Duration, call uint64) (*wire.Table, error)) (*wire.Table, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	var settled chan struct{}
	var receipt func() error
	origin := client.OriginOf(ctx)
	table, err := decide(ctx, l, func(st *controller.Controller, now time.Duration) (*wire.Table, error) {
		table, err := controller.Once(st, now, origin,
			func() (*wire.Table, error) { return change(st, now, origin.Call) },
			func(first *wire.Decision) (*wire.Table, error) { return st.DescribeDecided(first, name), nil })
		if err != nil {
			return nil, err
		}
		receipt = st.Receipt(table.Id) // even if it seems settled, as every ACTIVE table does to a new controller
		if !st.Settled(table.Id) {
			if l.settling[table.Id] == nil {
				l.settling[table.Id] = make(chan struct{})
			}
			settled = l.settling[table.Id]
		}
		return table, nil
	})
	if err == nil {
		if settled != nil {
			l.await(ctx, settled, settleWait)
		}
		l.with(func(*controller.Controller, time.Duration) { err = receipt() })
	}
	return table, keepCaller(ctx, err)
}

func (s *service) CreateTable(ctx context.Context, table *wire.Table) (*wire.Table, error) {
	return s.changeTable(ctx, table.Name, func(st *controller.Controller, now time.Duration, call uint64) (*wire.Table, error) {
		return st.CreateTable(now, call, s.time.date(), table)
	})
}

func (s *service) UpdateTable(ctx context.Context, update *wire.TableUpdate) (*wire.Table, error) {
	return s.changeTable(ctx, update.Name, func(st *controller.Controller, now time.Duration, _ uint64) (*wire.Table, error) {
		if update.GetRecoveryDays() > 0 && s.backups == nil {
			return nil, backups.ErrNoStore
		}
		return st.UpdateTable(now, update)
	})
}

func (s *service) DeleteTable(ctx context.Context, table *wire.TableName) (*wire.Table, error) {
	l := s.leader.Load()
	if l != nil {
		if !s.level.Allows(level.ClosingTables) {
			l.shipper.CatchUp(ctx, table.Name)
		}
		l.rememberForLedger(table.Name)
	}
	deleted, err := s.changeTable(ctx, table.Name, func(st *controller.Controller, now time.Duration, call uint64) (*wire.Table, error) {
		return st.DeleteTable(now, call, table.Name)
	})
	if l != nil && err == nil && deleted.Closing {
		l.shipper.AwaitEnd(ctx, deleted.Id)
	}
	return deleted, err
}

func (s *service) DescribeTable(ctx context.Context, table *wire.TableName) (*wire.Table, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	return call(ctx, s, func(st *controller.Controller, _ time.Duration) (*wire.Table, error) {
		found, err := st.DescribeTable(table.Name)
		if err == nil {
			found.Founding = l.term.FoundingNumber()
		}
		if found.Restoring() {
			found.Restore.Problem = cmp.Or(l.backups.Problem(found.Id), found.Restore.Problem)
		}
		return found, err
	})
}

func (s *service) ListTables(ctx context.Context, request *wire.ListTablesRequest) (*wire.TableList, error) {
	list, err := call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.TableList, error) {
		list := st.ListTables(now, request)
		if request.WithHealth {
			st.AddHealth(now, list)
		}
		if request.WithHealth || request.Busiest { // an operator must see what there is, most of all in trouble
			return list, nil
		}
		return list, st.CheckComplete(list)
	})
	if l := s.leader.Load(); err == nil && request.WithHealth && l != nil && l.ledger.Load() != nil {
		l.ledger.Load().AddRates(list)
	}
	return list, err
}

func (s *service) GetRoutes(ctx context.Context, request *wire.TableNames) (*wire.RoutesList, error) {
	l, err := s.electedSoon(ctx)
	if err != nil {
		return nil, err
	}
	return decideIn(ctx, l, l.besidePlan, func(st *controller.Controller, now time.Duration) (*wire.RoutesList, error) {
		list := st.Maps.Named(request.Names)
		s.metrics.fetched.Add(float64(len(list.Tables)))
		return list, nil
	})
}

func (s *service) GetMaps(ctx context.Context, request *wire.MapsRequest) (*wire.MapsPart, error) {
	l, err := s.electedSoon(ctx)
	if err != nil {
		return nil, err
	}
	return l.maps.part(ctx, request)
}

func (s *service) DescribePartitions(ctx context.Context, table *wire.TableName) (*wire.PartitionList, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	select {
	case l.surveys <- struct{}{}:
		defer func() { <-l.surveys }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	survey, err := decide(ctx, l, func(st *controller.Controller, _ time.Duration) (*controller.Survey, error) {
		return st.Survey(table.Name)
	})
	if err != nil {
		return nil, keepCaller(ctx, err)
	}
	l.await(ctx, survey.Done, surveyWait)
	return decide(ctx, l, func(*controller.Controller, time.Duration) (*wire.PartitionList, error) { return survey.Result(), nil })
}

func (s *service) Watch(ctx context.Context, request *wire.WatchRequest) (*wire.Changes, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	s.time.hearRouter(request)
	if request.Founding != 0 && request.Founding != l.term.Founding() {
		request.Cursor = 0
	}
	if err := l.awaitCatchUp(ctx); err != nil { // a router must not be given an old catalog's keys
		return nil, keepCaller(ctx, err)
	}
	if request.Cursor != 0 {
		l.await(ctx, nil, watchGap)
	}
	var changed chan struct{}
	l.besidePlan(func(st *controller.Controller, _ time.Duration) {
		if st.Cursor() == request.Cursor {
			changed = l.changed
		}
	})
	if changed != nil && request.WantsTime {
		l.await(ctx, changed, timeHold)
	} else if changed != nil {
		l.await(ctx, changed, client.WatchHold-watchGap)
	}
	changes, err := decideIn(ctx, l, l.besidePlan, func(st *controller.Controller, _ time.Duration) (*wire.Changes, error) {
		changes := st.Changes(request.Cursor)
		changes.Founding = l.term.Founding()
		changes.Nodes, changes.NodesDigest = st.NodeAddresses(request.NodesDigest)
		s.time.tellRouter(changes)
		return changes, nil
	})
	if err == nil {
		changes.Level, changes.Cluster = uint32(s.level.Level()), s.level.Cluster() // which that commit may have raised
	}
	return changes, err
}

func (s *service) CreateAccessKey(ctx context.Context, key *wire.AccessKey) (*wire.AccessKey, error) {
	if key.Id == "" && key.Secret == "" {
		key.Id, key.Secret = secrets.NewAccessKey()
	}
	key.CreatedMs = s.time.date()
	origin := client.OriginOf(ctx)
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.AccessKey, error) {
		return controller.Once(st, now, origin,
			func() (*wire.AccessKey, error) { return st.Keys.Create(origin.Call, key) },
			func(first *wire.Decision) (*wire.AccessKey, error) { return st.Keys.Made(origin.Call, first) })
	})
}

func (s *service) ListAccessKeys(ctx context.Context, _ *wire.Empty) (*wire.AccessKeyList, error) {
	return call(ctx, s, func(st *controller.Controller, _ time.Duration) (*wire.AccessKeyList, error) {
		return st.Keys.List(), st.Escrow.CheckCaughtUp()
	})
}

func (s *service) EndSessions(ctx context.Context, key *wire.AccessKey) (*wire.Empty, error) {
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		return &wire.Empty{}, st.Sessions.End(now, client.OriginOf(ctx), key.SessionsEndedS)
	})
}

// RevokeAccessKey is charged to no key, so that it is served even if the caller's own has been stolen and is flooding control.
func (s *service) RevokeAccessKey(ctx context.Context, key *wire.AccessKeyId) (*wire.Empty, error) {
	origin := client.OriginOf(ctx)
	origin.By = ""
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	var receipt func() error
	answer, err := decide(ctx, l, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		defer func() { receipt = st.Revocations.Receipt() }()
		return controller.Once(st, now, origin,
			func() (*wire.Empty, error) { return &wire.Empty{}, st.Keys.Revoke(origin.Call, key.Id) },
			func(*wire.Decision) (*wire.Empty, error) { return &wire.Empty{}, nil })
	})
	if err == nil {
		err = l.pass(ctx, receipt)
	}
	return answer, keepCaller(ctx, err)
}

func (s *service) DescribeCluster(ctx context.Context, _ *wire.Empty) (*wire.ClusterStatus, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	return l.status.get(ctx)
}

func (s *service) DescribeHistory(ctx context.Context, request *wire.HistoryRequest) (*wire.History, error) {
	return call(ctx, s, func(st *controller.Controller, _ time.Duration) (*wire.History, error) {
		return st.DescribeHistory(request), nil
	})
}

func (s *service) ChangeNode(ctx context.Context, change *wire.NodeChange) (*wire.NodeStatus, error) {
	once := controller.Once[*wire.NodeStatus]
	if change.Action == wire.NodeChange_DECLARE_LOST || change.Action == wire.NodeChange_REMOVE {
		once = controller.OnceWithoutNodes
	}
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.NodeStatus, error) {
		if change.Action == wire.NodeChange_ASSESS_LOSS {
			return st.Losses.Assess(now, change.Address)
		}
		return once(st, now, client.OriginOf(ctx),
			func() (*wire.NodeStatus, error) { return st.ChangeNode(now, change) },
			func(*wire.Decision) (*wire.NodeStatus, error) { return st.DescribeNode(now, change.Address), nil })
	})
}

func (s *service) MovePartition(ctx context.Context, move *wire.PartitionMove) (*wire.Empty, error) {
	return s.changeCluster(ctx, func(st *controller.Controller, now time.Duration) error { return st.MovePartition(now, move) })
}

func (s *service) RebuildMap(ctx context.Context, table *wire.TableName) (*wire.Table, error) {
	l, err := s.elected(ctx)
	if err != nil {
		return nil, err
	}
	rebuild, err := decide(ctx, l, func(st *controller.Controller, now time.Duration) (*controller.MapRebuild, error) {
		if err := st.Keys.Admit(client.OriginOf(ctx)); err != nil {
			return nil, err
		}
		return st.BeginMapRebuild(now, table.Name)
	})
	if err != nil {
		return nil, keepCaller(ctx, err)
	}
	l.await(ctx, rebuild.Done, surveyWait)
	return decide(ctx, l, func(st *controller.Controller, now time.Duration) (*wire.Table, error) {
		return st.FinishMapRebuild(now, rebuild)
	})
}

func (s *service) ReserveSplit(ctx context.Context, at *wire.PartitionBoundary) (*wire.Empty, error) {
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		return &wire.Empty{}, st.ReserveSplit(now, client.OriginOf(ctx), at)
	})
}

func (s *service) RejectSplit(ctx context.Context, split *wire.SplitCall) (*wire.Empty, error) {
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.Empty, error) {
		return &wire.Empty{}, st.RejectSplit(now, client.OriginOf(ctx), split)
	})
}

// MergePartitions decides the call once, and then carries the merge on for as long as its caller waits.
// It asks the table's nodes before each step, since their reports would be a second late.
func (s *service) MergePartitions(ctx context.Context, at *wire.PartitionBoundary) (*wire.Empty, error) {
	table := &wire.TableName{Name: at.Table}
	list, _ := s.DescribePartitions(ctx, table) // if there is no such table, the decision will say so
	heard := slices.ContainsFunc(list.GetPartitions(), func(p *wire.PartitionStatus) bool { return p.Leading && p.Route.Desc.Range().Contains(at.Hash) })
	merge, err := call(ctx, s, func(st *controller.Controller, now time.Duration) (controller.Merge, error) {
		return controller.Once(st, now, client.OriginOf(ctx), func() (controller.Merge, error) {
			merge, err := st.AcceptMerge(at)
			if err == nil && !heard {
				err = status.Error(codes.Unavailable, "the partition at that hash has no leader")
			}
			return merge, err
		}, func(first *wire.Decision) (controller.Merge, error) { return controller.MergeDecided(first, at), nil })
	})
	if err != nil {
		return nil, err
	}
	for {
		done, err := call(ctx, s, func(st *controller.Controller, now time.Duration) (bool, error) { return st.StepMerge(now, merge) })
		if done || err != nil {
			return &wire.Empty{}, err
		}
		wait.For(ctx, controller.RetryEvery)
		_, _ = s.DescribePartitions(ctx, table) // the map takes the answers
	}
}
