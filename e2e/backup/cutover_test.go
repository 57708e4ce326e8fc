package backup

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/google/uuid"

	"heatsink/internal/cli/cluster"
)

// relay stands before a site's router, and returns its URL. It shows each call to the function, which may serve it.
func (s site) relay(serve func(call string, pass func() []byte) []byte) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.address()})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, call, _ := strings.Cut(r.Header.Get("X-Amz-Target"), ".")
		answer := httptest.NewRecorder()
		text := serve(call, func() []byte {
			proxy.ServeHTTP(answer, r)
			return answer.Body.Bytes()
		})
		w.WriteHeader(answer.Code)
		_, _ = w.Write(text)
	}))
	s.t.Cleanup(server.Close)
	return server.URL
}

// relayUntil is a relay that never answers one kind of call, but tells of it.
func (s site) relayUntil(last string, reached chan<- struct{}) string {
	return s.relay(func(call string, pass func() []byte) []byte {
		if call != last {
			return pass()
		}
		select {
		case reached <- struct{}{}:
		case <-s.t.Context().Done():
		}
		<-s.t.Context().Done()
		return nil
	})
}

// followedSites have a table of scores, which has been followed until it was ready.
func followedSites(t *testing.T) (from, to site) {
	from, to = streamingSites(t)
	to.follow(from, from.address()).says(": ready").kill()
	return from, to
}

// D1039 and D1121.
func TestTheSourcesLastWriteIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	from, to := followedSites(t)
	var dated string
	var last sync.Once
	source := from.relay(func(call string, pass func() []byte) []byte {
		if call == "TagResource" {
			last.Do(func() {
				dated = uuid.Must(uuid.NewV7()).String()
				if err := from.pay("scores", dated); err != nil {
					t.Error(err)
				}
			})
		}
		return pass()
	})
	to.follow(from, source, "--cutover").ends(true, "caught up")
	last.Do(func() { t.Fatal("the source was never closed") })
	to.fails("ValidationException")(nil, to.pay("scores", dated))

	from.createTable("copied", 1)
	dated = uuid.Must(uuid.NewV7()).String()
	check(t, from.pay("copied", dated))
	check(t, to.importFrom(from, from.address(), "copied").Run())
	to.fails("ValidationException")(nil, to.pay("copied", dated))
	check(t, to.pay("copied", uuid.Must(uuid.NewV7()).String()))
}

// D1120. A router that can't reach control describes a stream from memory.
func TestACutoverDoesNotTakeARoutersWordThatAStreamIsEnabled(t *testing.T) {
	t.Parallel()
	from, to := followedSites(t)
	from.setStream("scores", "")
	want := from.fill("scores", scores(3))
	var mu sync.Mutex
	stale := 0 // listings
	source := from.relay(func(call string, pass func() []byte) []byte {
		text := pass()
		mu.Lock()
		defer mu.Unlock()
		if call == "TagResource" {
			stale = 1
		} else if call == "DescribeStream" && stale > 0 {
			stale--
			return bytes.Replace(text, []byte(`"DISABLED"`), []byte(`"ENABLED"`), 1)
		}
		return text
	})
	to.follow(from, source, "--cutover").ends(true, "caught up")
	sameItems(t, to.scan("scores"), want)
}

// H1012.
func TestACutoverThatIsKilledWhileItComparesGoesOn(t *testing.T) {
	t.Parallel()
	from, to := followedSites(t)
	standby := to.follow(from, from.address()).says(": ready")
	from.setStream("scores", "")
	standby.ends(false, "has been disabled")
	want := from.fill("scores", scores(3))
	comparing := make(chan struct{})
	first := to.follow(from, from.address(), "--cutover", "--endpoints", to.relayUntil("Scan", comparing)) // of the copy, which follows the source's
	<-comparing
	first.kill()
	to.follow(from, from.address(), "--cutover").ends(true, "caught up")
	sameItems(t, to.scan("scores"), want)
}

// H1011.
func TestAGlobalTableIsRefusedBeforeAnyStreamIsDisabled(t *testing.T) {
	t.Parallel()
	from, to := startStandIn(t), start(t, cluster.Config{})
	from.locked(func() { from.replicas = []object{{"RegionName": "us-east-1"}} })
	follow := func(args ...string) run { return to.follow(to, from.URL, append(args, "scores")...) }
	follow("--dry-run").ends(false, "global table")
	standby := follow().says(": ready", "global table")
	follow("--cutover").ends(false, "global table")
	from.locked(func() { from.write("ada", false) })
	to.awaitEqual("scores", from.snapshot)
	standby.kill()
	from.locked(func() { from.replicas = nil })
	follow("--cutover", "--dry-run").ends(true, "can be cut over")
}
