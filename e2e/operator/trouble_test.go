package operator

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/router/inspect"
)

// overspend reads ever new keys at many times the table's budget, until the test ends.
func (s site) overspend(table string) {
	ctx, stop := context.WithCancel(s.t.Context())
	var callers sync.WaitGroup
	s.t.Cleanup(func() { stop(); callers.Wait() })
	for caller := range 60 {
		callers.Go(func() {
			var answer client.Answer
			for i := 0; ctx.Err() == nil; i++ {
				body := fmt.Appendf(nil, `{"TableName": %q, "Key": {"pk": {"S": "%d-%d"}}}`, table, caller, i)
				s.client.Send(client.Request{Target: client.Dynamo + "GetItem", Body: body}, &answer)
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}

func (s site) awaitHealth() {
	s.t.Helper()
	eventually(s.t, func() error { _, err := s.try("status", "--check"); return err })
}

func TestAStormIsSeenAtOnceAndRememberedByTheNextControl(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Controls: 3}, "eu.match", "eu.quiet", "eu.small")
	s.awaitHealth()
	t.Run("storm", func(t *testing.T) {
		s := s
		s.t = t
		s.heat("eu.match")
		s.overspend("eu.small")
		if out := s.await("status", "2 with requests refused", "eu.small", strconv.Quote(hostile)); strings.Contains(out, "eu.quiet") {
			t.Errorf("an idle table hurts:\n%s", out)
		}
		s.await("splits eu.match", "demand stayed")
		if keys := ask[inspect.History](s.withKey("*", "admin"), "history").Traffic.Keys; len(keys) == 0 || keys[0].Name != "" {
			t.Errorf("an admin who may not read sees %+v", keys)
		}
	})
	s.await("status", "0 with requests refused")
	elected := s.MemberAt(ask[inspect.Cluster](s, "status").Elected)
	if n, err := elected.Metric(t.Context(), `heatsink_table_requests_total{outcome="hot-key",table="eu.match"}`); err != nil || n == 0 {
		t.Errorf("the table's metric is %v: %v", n, err)
	}

	s.await("history", "split ")
	time.Sleep(6 * time.Second) // only what is 5 s old is promised to have been saved
	elected.Kill()
	s.wantFailure("control "+elected.Address+" is down", "status", "--check")
	s.await("history", "eu.small", strconv.Quote(hostile), "demand stayed", elected.Address+" has stopped reporting")
	if out := s.run("history", "eu.small"); strings.Contains(out, "eu.match") {
		t.Errorf("one table's history has another's:\n%s", out)
	}
	s.await("history --for 1m --at "+time.Now().Add(-time.Hour).Format(time.RFC3339), " 0 requests refused")
}

func TestEveryMemberCountsInHealthAndShowsItsVersion(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Controls: 3, Routers: 3})
	s.awaitHealth()
	version := strings.Fields(s.run("version"))[1]
	status := s.run("status")
	for _, m := range s.Members() {
		log, err := os.ReadFile(m.Log)
		check(t, err)
		_, err = m.Metric(t.Context(), fmt.Sprintf("heatsink_build_info{version=%q}", version))
		listed := func(line string) bool { return strings.HasPrefix(line, m.Address) && strings.HasSuffix(line, version) }
		if err != nil || !strings.Contains(string(log), "version="+version) || !slices.ContainsFunc(strings.Split(status, "\n"), listed) {
			t.Errorf("%s doesn't show %s in its metrics (%v), its log, or:\n%s", m.Name, version, err, status)
		}
	}

	routers := s.Members(cluster.Router)
	routers[1].Kill()
	s.wantFailure("router "+routers[1].Address+" is down", "status", "--check")
	s.run("remove", routers[1].Address)
	s.awaitHealth()

	elected := ask[inspect.Cluster](s, "status").Elected
	controls := s.Members(cluster.Control)
	follower := controls[slices.IndexFunc(controls, func(m *cluster.Member) bool { return m.Address != elected })]
	follower.Kill()
	s.wantFailure("control "+follower.Address+" is down", "status", "--check")
}

func TestWrongSecretsSaySo(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	other := filepath.Join(t.TempDir(), "secrets")
	s.run("init", "--secrets", other)
	router, node := s.Members(cluster.Router)[0], s.Members(cluster.Node)[0]
	node.Kill()
	check(t, os.RemoveAll(node.Dir))
	for _, m := range []*cluster.Member{router, node} {
		check(t, m.Restart("--secrets", other))
		eventually(t, func() error {
			response, err := http.Get("http://" + m.Metrics + "/readyz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return lacks(string(text), "wrong secrets")
		})
		log, err := os.ReadFile(m.Log)
		check(t, err)
		check(t, lacks(string(log), "wrong secrets"))
	}
	s.wantFailure("Wrong secrets", "status")
}

func TestTheConsoleInAStormAndAnOutage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	s := start(t, cluster.Config{Routers: 2}, "eu.match", "eu.quiet", "eu.small")
	b.do(chromedp.Navigate("http://"+s.Manifest().Endpoints()[0]), chromedp.Evaluate[chromedp.Void](watchForErrors))
	b.logIn(s.id, s.secret)
	b.see("Healthy", "2 of 2")

	s.heat("eu.match")
	s.overspend("eu.small")
	b.see("2 tables with requests refused", "over budget", hostile[:len(hostile)-4])
	b.photograph("storm")
	s.await("history", "split ")

	for _, node := range s.Members(cluster.Node)[:2] {
		node.Kill()
	}
	b.see("3 tables unavailable", "eu.quiet")
	b.photograph("outage")
	const greens = `document.querySelectorAll("main .state.good").length + " green"`
	b.click(`nav a[href="#/tables"]`)
	b.see("Read budget", "eu.quiet", "unavailable")
	b.await(`"[" + `+greens, "[0 green")
	b.photograph("outage-tables")
	b.click(`a[href="#/tables/eu.quiet"]`)
	b.see("can't serve")
	b.await(`"[" + `+greens, "[0 green")
	b.photograph("outage-table")

	b.click(`nav a[href="#/history"]`)
	b.see("What was done", "demand stayed", "has stopped reporting", hostile[:len(hostile)-4])
	b.photograph("history")
	b.click(`.timeline a:first-child`)
	b.see("Nothing was refused")
	if errors := b.await("errors"); errors != "" {
		t.Errorf("the page met errors: %s", errors)
	}
}
