package backups

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// Each of a table's segments holds one item, and takes a second to copy.
const segmentsInTable, hashesInSegment = 64, 1 << 58

type slowAgent struct {
	wire.BackupAgentClient
	losesItems atomic.Bool
}

func (*slowAgent) Export(ctx context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	wait.For(ctx, time.Second)
	return &wire.BackupSegment{First: r.First, Last: min(r.Last, r.First+hashesInSegment-1), Items: 1}, ctx.Err()
}

func (a *slowAgent) Load(ctx context.Context, r *wire.LoadRequest, _ ...grpc.CallOption) (*wire.LoadResult, error) {
	wait.For(ctx, time.Second)
	if r.Segment.First == 0 && a.losesItems.Load() {
		return &wire.LoadResult{}, ctx.Err()
	}
	return &wire.LoadResult{Items: 1}, ctx.Err()
}

// A cluster is a catalog and a store of backups, which outlast its managers. Its nodes do at once whatever control orders.
type cluster struct {
	deposits map[string]*wire.Deposits // by node
	*testing.T
	store   *Store
	agent   slowAgent
	agents  wire.BackupAgentClient // what control reaches: agent, unless a test wraps it
	catalog map[string][]byte
	level   level.Level
	calls   uint64
	seed    uint64
	bytes   atomic.Int64 // of each partition
	waited  atomic.Int64 // the time that the controller is told has passed
}

func newCluster(t *testing.T) *cluster { return newClusterAt(t, level.Newest) }

func newClusterAt(t *testing.T, at level.Level) *cluster {
	c := &cluster{deposits: map[string]*wire.Deposits{}, T: t, catalog: map[string][]byte{}, level: at}
	c.agents = &c.agent
	var err error
	c.store, err = OpenStore(t.Context(), "file://"+t.TempDir())
	c.check(err)
	c.term(func(m *Manager) {
		c.check(m.decide(t.Context(), func(s *controller.Controller, now time.Duration) error {
			_, err := s.CreateTable(now, c.origin().Call, 0, &wire.Table{
				Name: "players", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1},
			})
			return err
		}))
	})
	return c
}

func (c *cluster) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) origin() *wire.Origin {
	c.calls++
	return &wire.Origin{Id: fmt.Append(nil, c.calls), Call: c.calls}
}

func (c *cluster) open(founding uint64) *controller.Controller {
	s, err := controller.Open(controller.Config{
		Policy: controller.Policy{Ceiling: 500, SplitBytes: 1 << 30, Grace: time.Hour}, Level: level.NewGate(c.level), Founding: founding,
		FirstKey: new(wire.AccessKey), Rand: rand.New(rand.NewPCG(1+c.seed, 2)), Log: slog.New(slog.DiscardHandler),
	}, maps.Clone(c.catalog))
	c.check(err)
	return s
}

// refound does to the catalog's backups what a founding does. These nodes answer no inquiries, so the rest counts as caught up.
func (c *cluster) refound() {
	for key, value := range c.open(1).Flush(0).Records {
		if !strings.HasPrefix(key, "backup") {
			continue
		}
		if c.catalog[key] = value; value == nil {
			delete(c.catalog, key)
		}
	}
}

// term elects a manager, which knows only what was committed, and deposes it when f returns.
func (c *cluster) term(f func(*Manager)) {
	s := c.open(0)
	ctx, depose := context.WithCancel(c.Context())
	var mu sync.Mutex
	m := NewManager(c.store, func(_ context.Context, f func(*controller.Controller, time.Duration) error) error {
		mu.Lock()
		defer mu.Unlock()
		if ctx.Err() != nil {
			return errors.New("deposed")
		}
		for range 2 { // a table's partitions count only once the escrow has its plan
			c.hearNodes(s)
			c.commit(s)
		}
		defer c.commit(s)
		return f(s, time.Minute+time.Duration(c.waited.Load()))
	}, func(string) (wire.BackupAgentClient, error) { return c.agents, nil })
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	defer running.Wait()
	defer depose()
	f(m)
}

func (c *cluster) hearNodes(s *controller.Controller) {
	for i := range uint64(3) {
		report := &wire.NodeReport{Node: &wire.Identity{Address: fmt.Sprint("node", i), Store: i + 1, Boot: i + 1}, Full: true}
		report.Deposits = c.deposits[report.Node.Address]
		for key, value := range c.catalog {
			desc := new(wire.Descriptor)
			if strings.HasPrefix(key, "partition/") && desc.UnmarshalVT(value) == nil && desc.Members[0].Address == report.Node.Address {
				route := &wire.Route{Desc: desc, Leader: desc.Members[0].Replica, Term: 1}
				report.Led = append(report.Led, &wire.PartitionStatus{Route: route, Leading: true, Healthy: true, SettingsVersion: c.loggedVersion(desc.Table), Bytes: c.bytes.Load()})
			}
		}
		s.Report(time.Minute, report)
	}
	if len(c.catalog) == 0 {
		c.check(controller.Found(s, time.Minute, c.origin(), 3))
	}
}

// loggedVersion is that of a table's first settings, since these nodes log no change but that it is closed.
func (c *cluster) loggedVersion(table uint64) uint64 {
	if record := new(wire.TableRecord); record.UnmarshalVT(c.catalog["table/"+keyspace.Format(table)]) == nil && record.Table.GetClosing() {
		return record.Settings.Version
	}
	return 1
}

// commit also has the nodes keep the escrow.
func (c *cluster) commit(s *controller.Controller) {
	for kept := true; kept; {
		out := s.Flush(time.Minute)
		maps.Copy(c.catalog, out.Records)
		kept = false
		for _, command := range out.Commands {
			if more := command.Op.GetKeepDeposits(); more != nil {
				c.deposits[command.Address], _ = c.deposits[command.Address].With(more)
				s.Answer(time.Minute, command, &wire.AdminResult{Status: wire.AdminResult_OK})
				kept = true
			}
		}
	}
	maps.DeleteFunc(c.catalog, func(_ string, value []byte) bool { return value == nil })
}

// recordsOfJobs counts what the catalog holds of jobs and their progress.
func (c *cluster) recordsOfJobs() (n int) {
	for key := range c.catalog {
		if strings.HasPrefix(key, "backup-") {
			n++
		}
	}
	return n
}

// finishThroughElections allows twice the time that the job needs, in terms that are far too short for it.
func (c *cluster) finishThroughElections(what string) {
	c.Helper()
	const termLength = 8 * time.Second
	for range 2 * segmentsInTable * time.Second / termLength {
		c.term(func(*Manager) { time.Sleep(termLength) })
	}
	if n := c.recordsOfJobs(); n > 0 {
		c.Fatalf("the %s hasn't ended, and has %d records", what, n)
	}
}

func (c *cluster) startBackup() (name *wire.BackupName) {
	c.term(func(m *Manager) {
		backup, err := m.Create(c.Context(), c.origin(), 1, &wire.NewBackup{Table: "players"})
		c.check(err)
		name = backup.FullName()
	})
	return name
}

func (c *cluster) startRestore(name *wire.BackupName) {
	c.term(func(m *Manager) {
		_, err := m.Restore(c.Context(), c.origin(), 1, &wire.RestoreRequest{Backup: name, Table: "copy"})
		c.check(err)
	})
}

func TestBackupsAndRestoresEndThoughNoTermOfControlIsLongEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		name := c.startBackup()
		c.finishThroughElections("backup")
		backup, err := c.store.Summary(t.Context(), name)
		if err != nil || backup.Table.Items != segmentsInTable {
			t.Fatal(backup, err)
		}
		c.startRestore(name)
		c.finishThroughElections("restore")
	})
}

// Such a restore advances nearly all the time, and never ends.
func TestARestoreThatKeepsStartingOverStaysHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		name := c.startBackup()
		c.finishThroughElections("backup")
		c.agent.losesItems.Store(true)
		c.startRestore(name)
		c.term(func(m *Manager) {
			time.Sleep(segmentsInTable * time.Second * 3 / 2)
			if jobs := m.HeldUp(); len(jobs) != 1 || !strings.Contains(jobs[0], "63 items were loaded") {
				t.Errorf("held up: %q", jobs)
			}
			c.agent.losesItems.Store(false)
			time.Sleep(2 * segmentsInTable * time.Second)
			if jobs := m.HeldUp(); len(jobs) > 0 {
				t.Errorf("once mended, held up: %q", jobs)
			}
		})
		if n := c.recordsOfJobs(); n > 0 {
			t.Errorf("%d records are left", n)
		}
	})
}

func TestABackupWhoseRecordedFilesAreGoneStartsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		name := c.startBackup()
		lost, _ := (&wire.BackupManifest{Segments: []*wire.BackupSegment{{Last: hashesInSegment - 1, Files: []*wire.BackupFile{{Name: "gone", Size: 1}}}}}).MarshalVT()
		c.catalog["backup-progress/"+keyspace.Format(c.calls)+"/"+keyspace.Format(0)] = lost
		c.term(func(*Manager) { time.Sleep(3 * segmentsInTable * time.Second) })
		if backup, err := c.store.Summary(t.Context(), name); err != nil || backup.Table.Items != segmentsInTable {
			t.Error(backup, err)
		}
	})
}

// A recordingAgent has request IDs in the first half of the hashes, and notes what it is told to load.
type recordingAgent struct {
	slowAgent
	loaded segmentList
}

func (a *recordingAgent) Export(ctx context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	segment, err := a.slowAgent.Export(ctx, r)
	if r.First < 1<<63 {
		segment.Dedup = &wire.Dedup{ForgottenUuidMs: 7, Volumes: []*wire.Dedup_Volume{{KeepUntilMs: 1}}}
	}
	return segment, err
}

func (a *recordingAgent) Load(ctx context.Context, r *wire.LoadRequest, _ ...grpc.CallOption) (*wire.LoadResult, error) {
	a.loaded.add(r.Segment)
	return a.slowAgent.Load(ctx, r)
}

func TestARestoreUnderAnotherNameLoadsRequestIDs(t *testing.T) {
	for at, forgotten := range map[level.Level][2]uint64{level.RestoredIDs: {7, 0}, level.RestoredIDs - 1: {1 + 5*60_000, 1 + 5*60_000}} {
		synctest.Test(t, func(t *testing.T) {
			c, agent := newCluster(t), new(recordingAgent)
			c.agents, c.level = agent, at
			name := c.startBackup()
			c.finishThroughElections("backup")
			c.startRestore(name)
			c.finishThroughElections("restore")
			loaded := agent.loaded.take()
			for _, segment := range loaded {
				if half := segment.First >> 63; len(segment.Dedup.GetVolumes()) != int(1-half) || segment.Dedup.GetForgottenUuidMs() != forgotten[half] {
					t.Errorf("at level %d, a node is told to load %v", at, segment)
				}
			}
			if len(loaded) < segmentsInTable {
				t.Errorf("%d segments were loaded", len(loaded))
			}
		})
	}
}
