package observe

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func get(h http.Handler, path string) (int, string) {
	w := httptest.NewRecorder()
	h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w.Code, w.Body.String()
}

func TestReadinessSaysWhatItWaitsFor(t *testing.T) {
	s, err := Start(Config{})
	if err != nil {
		t.Fatal(err)
	}
	if code, _ := get(s.http.Handler, "/healthz"); code != 200 {
		t.Errorf("/healthz gave %d while starting", code)
	}
	if code, _ := get(s.http.Handler, "/readyz"); code != 503 {
		t.Errorf("/readyz gave %d while starting", code)
	}
	s.SetReady(func() error { return errors.New("no word from control") })
	if code, body := get(s.http.Handler, "/readyz"); code != 503 || !strings.Contains(body, "no word from control") {
		t.Errorf("/readyz gave %d %q while waiting", code, body)
	}
	s.SetReady(func() error { return nil })
	if code, _ := get(s.http.Handler, "/readyz"); code != 200 {
		t.Errorf("/readyz gave %d when ready", code)
	}
}

func TestProfilesAreOffUnlessAskedFor(t *testing.T) {
	s, _ := Start(Config{})
	if code, _ := get(s.http.Handler, "/debug/pprof/"); code != 404 {
		t.Errorf("got %d by default", code)
	}
	if code, _ := get(s.routes(true), "/debug/pprof/"); code != 200 {
		t.Errorf("got %d when asked for", code)
	}
}

func TestACrowdOfScrapesSharesAFewGatherings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := Start(Config{})
		gatherings := 0
		s.Registry.MustRegister(Condition("counted", "", func() bool {
			gatherings++
			return true
		}))
		var crowd sync.WaitGroup
		end := time.Now().Add(time.Second)
		for range 10 {
			crowd.Go(func() {
				for i := 0; i < 100 && time.Now().Before(end); i++ {
					if code, body := get(s.http.Handler, "/metrics"); code != 200 || !strings.Contains(body, "\ncounted 1\n") {
						t.Errorf("got %d %.100q", code, body)
					}
				}
			})
		}
		crowd.Wait()
		if gatherings > 2*scrapesPerSecond+1 {
			t.Errorf("%d gatherings in a second", gatherings)
		}
	})
}

func TestTakenPortNamesTheFlag(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	if _, err := Start(Config{Metrics: taken.Addr().String()}); err == nil || !strings.Contains(err.Error(), "--metrics") {
		t.Errorf("got %v", err)
	}
}
