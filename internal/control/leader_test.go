package control

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A slowPlan is made once its channel is closed.
type slowPlan chan struct{}

func (p slowPlan) Make()              { <-p }
func (slowPlan) Follow(time.Duration) {}

func TestMapsDoNotWaitForAPlanButStillProveTheTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := new(level.Gate)
		st, err := controller.Open(controller.Config{
			Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.Default(), Level: gate, FirstKey: &wire.AccessKey{Id: "first"}, OwnerPlans: true,
		}, nil)
		if err != nil {
			t.Fatal(err)
		}
		s := new(service)
		s.metrics = newMetrics(prometheus.NewRegistry(), s)
		l := &leader{
			ctx: t.Context(), metrics: s.metrics, level: gate, controller: st, lastTick: time.Now(),
			wake: make(chan struct{}, 1), changed: make(chan struct{}),
		}
		l.sender = newSender(l.ctx, nil, l.answer)
		s.leader.Store(l)
		var commits atomic.Int32
		go l.run(func(context.Context, map[string][]byte) error { commits.Add(1); return nil }, func() {})
		synctest.Wait()

		plan, before := make(slowPlan), commits.Load()
		l.with(func(*controller.Controller, time.Duration) { l.beginPlan(plan) })
		var changed atomic.Bool
		go l.with(func(*controller.Controller, time.Duration) { changed.Store(true) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		context.AfterFunc(ctx, func() { close(plan) })
		if _, err := s.GetRoutes(ctx, &wire.TableNames{Names: []string{"players"}}); err != nil || commits.Load() == before {
			t.Errorf("a call for maps ended with %v, after %d commits", err, commits.Load()-before)
		}
		if synctest.Wait(); changed.Load() {
			t.Error("the controller was changed while a plan was being made")
		}
		cancel()
		if synctest.Wait(); !changed.Load() {
			t.Error("a change still waits after the plan")
		}
	})
}

func TestABusyLeaderDropsAbandonedCallsAndPutsFullReportsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &leader{ctx: t.Context(), metrics: newMetrics(prometheus.NewRegistry(), nil), fullReports: newFullReports(), planned: make(chan struct{})}
		var full, brief, putOff, dropped atomic.Int32
		send := func(ctx context.Context, r *wire.NodeReport) {
			wasFull := r.Full
			end := l.fullReports.takeTurn(r)
			defer end(false)
			err := l.unlessGone(ctx, l.with, func(*controller.Controller, time.Duration) {
				map[bool]*atomic.Int32{true: &full, false: &brief}[r.Full || r.Led != nil].Add(1)
			})
			if err != nil {
				dropped.Add(1)
			} else if wasFull && !r.Full {
				putOff.Add(1)
			}
		}
		for range maxFullReports + 5 {
			go send(t.Context(), &wire.NodeReport{Node: new(wire.Identity), Full: true, Led: []*wire.PartitionStatus{{}}})
		}
		impatient, cancel := context.WithTimeout(t.Context(), putOffAfter)
		defer cancel()
		go send(impatient, &wire.NodeReport{Node: new(wire.Identity)})
		time.Sleep(2 * putOffAfter)
		l.besidePlan(func(*controller.Controller, time.Duration) { close(l.planned); l.planned = nil })
		if synctest.Wait(); full.Load() != maxFullReports || brief.Load() != 5 || putOff.Load() != 5 || dropped.Load() != 1 {
			t.Errorf("it took %d in full and %d briefly, put off %d, and dropped %d", full.Load(), brief.Load(), putOff.Load(), dropped.Load())
		}
	})
}
