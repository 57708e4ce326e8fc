package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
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
