package router

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestHealthChecksOnTheClientPortFollowReadiness(t *testing.T) {
	const page = http.StatusTeapot
	pages := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(page) })
	for _, c := range []struct {
		method, path, accept string
		ready                error
		want                 int
	}{
		{"GET", "/", "*/*", nil, 200}, {"HEAD", "/", "", nil, 200}, {"OPTIONS", "/", "", nil, 200}, {"GET", "/ping", "text/html", nil, 200},
		{"GET", "/", "", errStopping, 503}, {"GET", "/ping", "", errStopping, 503},
		{"GET", "/", "text/html,*/*;q=0.8", errStopping, page}, {"GET", "/console/", "", nil, page}, {"DELETE", "/", "", nil, page},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(c.method, c.path, nil)
		r.Header.Set("Accept", c.accept)
		if answeringHealthChecks(pages, func() error { return c.ready }).ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%+v: got %d", c, w.Code)
		}
	}
}
