package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWriteSignsItsLeasesTableAndIsNotSentOnceThatHasEnded(t *testing.T) {
	var calls atomic.Int64
	router := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if calls.Add(1); r.Header.Get("X-Heatsink-Table-Id") != "table" || !strings.Contains(r.Header.Get("Authorization"), ";x-heatsink-table-id,") {
			t.Errorf("it sent %v", r.Header)
		}
	}))
	defer router.Close()
	c := New([]string{router.URL}, "key", "secret")
	defer c.Close()
	for left, want := range map[time.Duration]error{time.Hour: nil, -time.Second: ErrLeaseEnded} {
		if err := c.CallUnder(t.Context(), Lease{"table", time.Now().Add(left)}, "id", Dynamo+"PutItem", struct{}{}, nil); !errors.Is(err, want) {
			t.Errorf("with %v left it ended with %v", left, err)
		}
	}
	if calls.Load() != 1 {
		t.Errorf("it made %d calls", calls.Load())
	}
}
