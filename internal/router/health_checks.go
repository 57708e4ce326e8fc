package router

import (
	"io"
	"net/http"
	"slices"
	"strings"
)

// answeringHealthChecks answers on the client port what load balancers ask of DynamoDB's, and passes all else on to the pages.
// Many can check no other port, and take only a 200 for healthy. A browser that asks for "/" is still sent to the console.
func answeringHealthChecks(pages http.Handler, ready func() error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asks := slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodOptions}, r.Method) // the last is HAProxy's default
		browses := strings.Contains(r.Header.Get("Accept"), "text/html")
		if path := r.URL.Path; !asks || path != "/ping" && (path != "/" || browses) {
			pages.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("Cache-Control", "no-store")
		answer := "healthy: heatsink\n"
		if ready() != nil { // anybody may ask here, so the reason is left to /readyz
			w.WriteHeader(http.StatusServiceUnavailable)
			answer = "not ready\n"
		}
		_, _ = io.WriteString(w, answer) // it goes to a buffer
	})
}
