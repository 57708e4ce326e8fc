package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestACallIsTriedAgainIfALoadBalancerHasLostItsRouter(t *testing.T) {
	statuses := make(chan int, 4)
	for _, status := range []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout, http.StatusOK} {
		statuses <- status
	}
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(<-statuses) }))
	defer balancer.Close()
	if err := New([]string{balancer.URL}, "key", "secret").Call(t.Context(), Dynamo+"PutItem", struct{}{}, nil); err != nil {
		t.Error(err)
	}
}

func TestAURLWithoutAPortHasItsSchemes(t *testing.T) {
	for endpoint, want := range map[string]string{"https://127.0.0.1": ":443", "http://[::1]/": ":80", "127.0.0.1:7": ":7"} {
		if got := New([]string{endpoint}, "key", "secret").routers[0].Addr; !strings.HasSuffix(got, want) || strings.Count(got, want) > 1 {
			t.Errorf("%s leads to %s", endpoint, got)
		}
	}
}
