package console

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// A fakeRouter answers every call with the name of its caller.
type fakeRouter struct {
	keys   map[string]*wire.AccessKey // nil until control has been heard
	now    time.Time
	news   *wire.AccessKey // which it has yet to hear of
	cutOff bool
}

func newRouter() *fakeRouter {
	return &fakeRouter{now: time.Unix(1e9, 0), keys: map[string]*wire.AccessKey{
		"ada": {Id: "ada", Secret: "ada's secret"}, "root": {Id: "root", Secret: "root's secret"},
	}}
}

func (f *fakeRouter) View(caller *wire.AccessKey, _, _ string, _ []byte) (int, []byte) {
	return http.StatusOK, fmt.Appendf(nil, "%q", caller.Id)
}

func (f *fakeRouter) AccessKey(id string) (*wire.AccessKey, error) {
	if f.keys == nil {
		return nil, errors.New("not known yet")
	}
	return f.keys[id], nil
}

func (f *fakeRouter) LatestKey(known *wire.AccessKey) (*wire.AccessKey, error) {
	if f.news != nil {
		f.keys[f.news.Id] = f.news
	}
	return f.AccessKey(known.Id)
}

func (f *fakeRouter) EndSessions(_ context.Context, key *wire.AccessKey, expiryS int64) error {
	if f.cutOff {
		return errors.New("no control")
	}
	key.SessionsEndedS = expiryS
	return nil
}

// send takes headers as name, value, name, value.
func (f *fakeRouter) send(method, url, body string, headers ...string) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, url, strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	New(f, f, func() time.Time { return f.now }).ServeHTTP(w, r)
	return w
}

const adaLogsIn = `{"ID": "ada", "Secret": "ada's secret"}`

func (f *fakeRouter) logIn() string {
	return f.send("POST", Path+"session", adaLogsIn).Result().Cookies()[0].Value
}

func (f *fakeRouter) ask(target, session string, headers ...string) *httptest.ResponseRecorder {
	return f.send("POST", Path+"calls/"+target, "{}", append(headers, "Cookie", cookieName+"="+session)...)
}

func TestOnlyTheRightSecretLogsIn(t *testing.T) {
	for _, body := range []string{`{"ID": "ada", "Secret": "root's secret"}`, `{"ID": "ada"}`, `{"ID": "eve", "Secret": ""}`, `{}`, `ID=ada`} {
		if w := newRouter().send("POST", Path+"session", body); w.Code < 400 || len(w.Result().Cookies()) > 0 {
			t.Errorf("%s: %d, %v", body, w.Code, w.Header())
		}
	}
	for origin, secure := range map[string]bool{"http://router": false, "https://router": true} {
		w := newRouter().send("POST", origin+Path+"session", adaLogsIn)
		c := w.Result().Cookies()[0]
		if !c.HttpOnly || c.SameSite != http.SameSiteStrictMode || c.Secure != secure || strings.Contains(c.Value+w.Body.String(), "secret") {
			t.Errorf("at %s: %v, and %s", origin, c, w.Body)
		}
	}
}

func TestASessionHoldsAtAnyRouterUntilItEnds(t *testing.T) {
	session := newRouter().logIn()
	if w := newRouter().ask(inspect.FindTables, session); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), "ada") {
		t.Fatalf("%d %s", w.Code, w.Body)
	}
	for name, spoil := range map[string]func(*fakeRouter) string{
		"missing":     func(*fakeRouter) string { return "" },
		"another's":   func(*fakeRouter) string { return strings.Replace(session, "ada", "root", 1) },
		"made longer": func(*fakeRouter) string { return strings.Replace(session, ":1", ":2", 1) },
		"unsigned":    func(*fakeRouter) string { return session[:strings.LastIndex(session, ":")+1] },
		"expired":     func(f *fakeRouter) string { f.now = f.now.Add(sessionLife); return session },
		"revoked":     func(f *fakeRouter) string { delete(f.keys, "ada"); return session },
	} {
		f := newRouter()
		if w := f.ask(inspect.FindTables, spoil(f)); w.Code != http.StatusUnauthorized {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
	if w := (&fakeRouter{}).ask(inspect.FindTables, session); w.Code != http.StatusServiceUnavailable {
		t.Errorf("a router that has just started must neither answer nor end the session: %d", w.Code)
	}
}

func TestLoggingOutEndsEveryCopyOfTheSessionOrSaysThatItHasNot(t *testing.T) {
	f := newRouter()
	session := f.logIn()
	for _, f.cutOff = range []bool{true, false} {
		w := f.send("DELETE", Path+"session", "", "Cookie", cookieName+"="+session)
		ended := f.ask(inspect.FindTables, session).Code == http.StatusUnauthorized
		if ended == f.cutOff || ended != (w.Code == http.StatusOK) || w.Result().Cookies()[0].MaxAge >= 0 {
			t.Errorf("cut off: %v; ended: %v; %d %s", f.cutOff, ended, w.Code, w.Body)
		}
	}
	if w := f.ask(inspect.FindTables, f.logIn()); w.Code != http.StatusOK {
		t.Errorf("a new session in the same second gets %d", w.Code)
	}
}

func TestANewSecretUnderAKnownIDLogsIn(t *testing.T) {
	f := newRouter()
	f.news = &wire.AccessKey{Id: "ada", Secret: "new"}
	if w := f.send("POST", Path+"session", `{"ID": "ada", "Secret": "new"}`); w.Code != http.StatusOK {
		t.Errorf("%d %s", w.Code, w.Body)
	}
}

func TestASessionMakesOnlyTheConsolesCallsAndOnlyFromItsOwnPage(t *testing.T) {
	f := newRouter()
	session := f.logIn()
	for name, w := range map[string]*httptest.ResponseRecorder{
		"another call":          f.ask("Heatsink.ListAccessKeys", session),
		"another port":          f.ask(inspect.FindTables, session, "Sec-Fetch-Site", "same-site"),
		"another site":          f.ask(inspect.FindTables, session, "Origin", "http://evil.example"),
		"another site's log-in": f.send("POST", Path+"session", adaLogsIn, "Origin", "http://evil.example"),
	} {
		if w.Code < 400 {
			t.Errorf("%s: %d %s", name, w.Code, w.Body)
		}
	}
}

func TestEveryFileIsServedUnderThePolicy(t *testing.T) {
	files, _ := fs.Glob(web, "web/*")
	for _, file := range files {
		w := newRouter().send("GET", Path+strings.TrimSuffix(strings.TrimPrefix(file, "web/"), "index.html"), "")
		if w.Code != http.StatusOK || w.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: %d, %v", file, w.Code, w.Header())
		}
	}
}

// No test here has a browser, so this reads the page's source.
func TestNoColumnOfBytesIsHeadedAsACount(t *testing.T) {
	if knownbug.Fails(t, "H1380", `the column "Records" holds bytes`) {
		return
	}
	source, err := web.ReadFile("web/cluster.js")
	if err != nil {
		t.Fatal(err)
	}
	for _, column := range regexp.MustCompile(`\["(Records|Items|Replicas)", "number", \w+ => bytes\(`).FindAllSubmatch(source, -1) {
		t.Errorf("the column %q holds bytes", column[1])
	}
}
