package client

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAWriteSignsItsFence(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Heatsink-Table-Id") != "table" || r.Header.Get("X-Heatsink-Importer") != "f1" ||
			!strings.Contains(r.Header.Get("Authorization"), ";x-heatsink-importer;x-heatsink-request-id;x-heatsink-table-id,") {
			t.Errorf("it sent %v", r.Header)
		}
	}))
	defer router.Close()
	c := New([]string{router.URL}, "key", "secret")
	defer c.Close()
	if err := c.CallUnder(t.Context(), Fence{"table", "f1"}, "id", Dynamo+"PutItem", struct{}{}, nil); err != nil {
		t.Error(err)
	}
}
