package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestACallWithADeadlineGetsPastASilentRouter(t *testing.T) {
	silent := httptest.NewUnstartedServer(nil) // the kernel accepts its connections, as for a paused process
	defer silent.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sound.Close()
	c := New([]string{silent.Listener.Addr().String(), sound.URL}, "key", "secret")
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 20 { // each begins at a random router
		calls.Go(func() {
			if err := c.Call(ctx, Dynamo+"ListTables", nil, nil); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestCallsAvoidARouterThatHasLeftOneWaiting(t *testing.T) {
	var unanswered atomic.Int32
	var soundIsGone atomic.Bool
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); !soundIsGone.Load() {
			unanswered.Add(1)
			<-r.Context().Done()
		}
	}))
	defer paused.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sound.Close()
	dead := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer dead.Close()
	c := New([]string{dead.URL, paused.URL, sound.URL}, "key", "secret")
	defer c.Close()
	call := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		if err := c.Call(ctx, Dynamo+"ListTables", nil, nil); err != nil {
			t.Fatal(err)
		}
	}
	for range 40 {
		if call(); unanswered.Load() > 1 {
			t.Fatal("a second call has waited for the paused router")
		}
	}
	soundIsGone.Store(true)
	sound.Close()
	call()
}

func TestTheDefaultPortIsNotSigned(t *testing.T) {
	echo := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { w.Write([]byte(`"` + r.Host + `"`)) }))
	defer echo.Close()
	for endpoint, want := range map[string]string{"http://localhost": "localhost", "localhost:8080": "localhost:8080", "localhost:443": "localhost:443"} {
		c := New([]string{endpoint}, "key", "secret")
		c.routers[0].Dial = func(string) (net.Conn, error) { return net.Dial("tcp", echo.Listener.Addr().String()) }
		var host string
		if err := c.Call(t.Context(), Dynamo+"ListTables", nil, &host); err != nil || host != want {
			t.Errorf("for %s the host is %q: %v", endpoint, host, err)
		}
		c.Close()
	}
}
