package load

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
)

func serves(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "{}") }
func hangsUp(http.ResponseWriter, *http.Request)    { panic(http.ErrAbortHandler) }

func busy(message string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Heatsink-Refusal", "busy")
		w.WriteHeader(http.StatusServiceUnavailable)
		io.WriteString(w, `{"__type":"ServiceUnavailable","message":"`+message+`"}`)
	}
}

func TestASpareTakesOnlyWhatARouterFailedToTake(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		router, spare http.HandlerFunc
		want          client.Outcome
	}{
		"a router that serves":              {serves, hangsUp, client.Done},
		"one that is gone":                  {hangsUp, serves, client.Done},
		"one that is stopping":              {busy("The router is stopping."), serves, client.Done},
		"a refusal is not hidden":           {busy("No room."), serves, client.Busy},
		"a refusal after an unanswered try": {hangsUp, busy("No room."), client.Unknown},
		"none is left":                      {hangsUp, hangsUp, client.NoAnswer},
	} {
		router, spare := httptest.NewServer(c.router), httptest.NewServer(c.spare)
		store, _ := Dynamo(Target{Endpoints: []string{router.URL}, Spares: []string{spare.URL}})
		answer, _ := store.Caller()(&Request{Kind: Write, Table: "t", Key: []byte("k"), ID: []byte("1")})
		if answer.Outcome != c.want {
			t.Errorf("%s: the write ended as %v, not %v", name, answer.Outcome, c.want)
		}
		store.Close()
		router.Close()
		spare.Close()
	}
}

func TestARouterThatIsNotReadyIsPassedOver(t *testing.T) {
	t.Parallel()
	var unready atomic.Bool
	metrics := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if unready.Load() || r.URL.Path != "/readyz" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer metrics.Close()
	router, spare := httptest.NewServer(busy("No room.")), httptest.NewServer(http.HandlerFunc(serves))
	defer router.Close()
	defer spare.Close()
	store, _ := Dynamo(Target{Endpoints: []string{router.URL}, Spares: []string{spare.URL}, Readyz: []string{metrics.Listener.Addr().String()}})
	defer store.Close()
	for _, want := range []client.Outcome{client.Done, client.Busy} {
		unready.Store(want == client.Done)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
			if answer, _ := store.Caller()(&Request{Kind: Write, Table: "t", Key: []byte("k"), ID: []byte("1")}); answer.Outcome == want {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("writes end as %v, not %v", answer.Outcome, want)
			}
		}
	}
}
