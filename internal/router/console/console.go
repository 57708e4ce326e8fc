// Package console is the operator's web page, which every router serves at /console/.
//
// The page is the files in web/, as they are: no build step, and nothing from elsewhere.
// It only looks. Behind a login it makes the calls of package inspect, through the front
// door's own checks, so an access key sees here exactly what it could ask for with a signature.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"heatsink/internal/router/audit"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// Path is where the page is.
const Path = "/console/"

// policy lets the page load only its own files, and makes the browser refuse to parse
// any string as markup. The names of keys are written by whoever plays the game.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed web
var web embed.FS

var calls = []string{inspect.DescribeCluster, inspect.ProbeCluster, inspect.FindTables, inspect.DescribeHeat, inspect.DescribeHistory, inspect.DescribePreparation, inspect.DescribeUsage}

// A Door answers calls that change nothing, as dynamo.Server does.
type Door interface {
	View(caller *wire.AccessKey, from, target string, body []byte) (status int, answer []byte)
}

// Keys finds valid access keys, as dynamo.Backend does.
type Keys interface {
	AccessKey(id string) (*wire.AccessKey, error)
	LatestKey(known *wire.AccessKey) (*wire.AccessKey, error)
	// EndSessions raises the key's SessionsEndedS, for every router.
	EndSessions(ctx context.Context, key *wire.AccessKey, expiryS int64) error
}

type console struct {
	door Door
	keys Keys
	now  func() time.Time

	badLogins *audit.Failures
}

// New returns the handler of all of a router's pages. Sessions are dated by now.
func New(door Door, keys Keys, now func() time.Time) http.Handler {
	c := console{door, keys, now, audit.NewFailures("login")}
	files, _ := fs.Sub(web, "web") // fails only for a malformed name
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.Handle("GET "+Path, http.StripPrefix(Path, http.FileServerFS(files)))
	mux.HandleFunc("POST "+Path+"session", c.logIn)
	mux.HandleFunc("DELETE "+Path+"session", c.logOut)
	mux.HandleFunc("GET "+Path+"session", c.loggedIn(describeSession))
	mux.HandleFunc("POST "+Path+"calls/{target}", c.loggedIn(c.call))

	// SameSite cookies alone would trust every other port and subdomain of the site.
	origins := http.NewCrossOriginProtection()
	origins.SetDenyHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const why = "The request came from another site's page"
		c.logFailure(r, nil, why)
		fail(w, http.StatusForbidden, why)
	}))
	sameOrigin := origins.Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cross-Origin-Resource-Policy", "same-origin")
		h.Set("Referrer-Policy", "same-origin")
		h.Set("Cache-Control", "no-store")
		r.Header.Del("Range") // one such field can ask for thousands of parts, and no file here is large
		sameOrigin.ServeHTTP(w, r)
	})
}

func (c console) call(w http.ResponseWriter, r *http.Request, caller *wire.AccessKey) {
	target := r.PathValue("target")
	body, err := io.ReadAll(r.Body) // the front door has bounded it
	if err != nil || !slices.Contains(calls, target) {
		fail(w, http.StatusNotFound, "The console makes no such call")
		return
	}
	status, answer := c.door.View(caller, r.RemoteAddr, target, body)
	respond(w, status, json.RawMessage(answer))
}

func respond(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the browser has gone
}

func fail(w http.ResponseWriter, status int, message string) {
	respond(w, status, map[string]string{"message": message})
}
