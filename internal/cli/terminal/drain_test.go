package terminal

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"heatsink/internal/cli/client"
)

// D1105.
func TestADrainCallsANodeEmptyOnlyIfControlKnowsThat(t *testing.T) {
	const doubt, drained = `{"InDoubt": true, "Nodes": [{"Address": "n", "State": "drained"}]}`, `{"Nodes": [{"Address": "n", "State": "drained"}]}`
	for _, c := range []struct {
		wait, empty bool
		looks       []string
	}{
		{true, true, []string{drained}},
		{false, true, []string{drained}},
		{false, false, []string{doubt}},
		{true, false, []string{`{}`}},
		{true, false, []string{doubt, `{"Nodes": [{"Address": "n", "State": "up", "Replicas": 3}]}`}},
	} {
		var looks atomic.Int32
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.Header.Get("X-Amz-Target"), "DrainNode") {
				fmt.Fprint(w, `{}`)
			} else {
				fmt.Fprint(w, c.looks[min(int(looks.Add(1)), len(c.looks))-1])
			}
		}))
		var out strings.Builder
		drain := Drain{Wait: c.wait, OnNode: OnNode{"n", Access{client: client.New([]string{router.URL}, "id", "secret"), out: &out}}}
		if err := drain.Run(t.Context()); strings.Contains(out.String(), "is empty") != c.empty || c.wait && (err == nil) != c.empty {
			t.Errorf("%+v: it ends with %v, and says: %s", c, err, &out)
		}
		router.Close()
	}
}
