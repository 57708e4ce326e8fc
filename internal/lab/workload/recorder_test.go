package workload

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"heatsink/internal/lab/history"
)

// A fakeRouter finds no item, or hangs up without an answer.
type fakeRouter struct {
	*httptest.Server
	requests atomic.Int64
	hangsUp  atomic.Bool
}

func recordFake(t *testing.T) (*Recorder, *fakeRouter) {
	router := new(fakeRouter)
	router.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if router.requests.Add(1); router.hangsUp.Load() {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("X-Heatsink-Partition", "1")
		_, _ = io.WriteString(w, "{}")
	}))
	t.Cleanup(router.Close)
	rec := New([]string{router.Listener.Addr().String()}, "access", "secret")
	t.Cleanup(rec.Close)
	return rec, router
}

func read(t *testing.T, rec *Recorder, want history.Outcome) {
	t.Helper()
	if a := rec.Send(rec.NewRequest(history.StrongRead, "table", "key"), 0); a.Outcome != want {
		t.Errorf("%v should be %s: %s", &a, want, a.Detail)
	}
}

func TestADroppedRequestIsRecordedAndNotSentAgain(t *testing.T) {
	rec, router := recordFake(t)
	read(t, rec, history.Done)
	router.hangsUp.Store(true)
	read(t, rec, history.Unanswered)
	if n := router.requests.Load(); n != 2 {
		t.Errorf("two attempts made %d requests", n)
	}
}

func TestAConnectionThatTheRouterClosedIsNotUsed(t *testing.T) {
	rec, router := recordFake(t)
	read(t, rec, history.Done)
	router.CloseClientConnections()
	idle := rec.pool.idle[rec.routers[0]].top.Load().value
	_, _ = io.Copy(io.Discard, idle) // until the news has arrived
	read(t, rec, history.Done)
}

func TestAmongManyConnectionsANewOneReplacesAnIdleOne(t *testing.T) {
	first, _ := recordFake(t)
	second, _ := recordFake(t)
	rec := New(append(first.routers, second.routers...), "access", "secret")
	defer rec.Close()
	rec.pool.open.Store(manyConnections - 1)
	for router := range rec.routers {
		rec.Send(rec.NewRequest(history.StrongRead, "table", "key"), router)
	}
	if n := rec.pool.open.Load(); n > manyConnections {
		t.Errorf("%d are open", n)
	}
}

func TestClientsDoNotWaitForTheRecordAndItKeepsTheirOrder(t *testing.T) {
	const clients, each = 16, 100
	rec, _ := recordFake(t)
	add := func(first uint64) {
		var all sync.WaitGroup
		for client := range clients {
			all.Go(func() {
				for op := first; op < first+each; op++ {
					rec.add(history.Attempt{Request: history.Request{Op: op}, Units: client})
				}
			})
		}
		all.Wait()
	}
	add(0)
	rec.mu.Lock()
	add(each)
	rec.mu.Unlock()

	attempts := rec.History().Attempts
	if len(attempts) != 2*each*clients {
		t.Fatalf("%d attempts of %d were recorded", len(attempts), 2*each*clients)
	}
	var next [clients]uint64
	for _, a := range attempts {
		if a.Op != next[a.Units] {
			t.Fatalf("client %d has op %d in place of %d", a.Units, a.Op, next[a.Units])
		}
		next[a.Units]++
	}
}
