package terminal

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"heatsink/internal/cli/client"
)

// A node that was wiped says that it is ready before control has heard what its partitions lack.
func TestCheckWaitsForNewsThatIsOnItsWay(t *testing.T) {
	var looks atomic.Int32
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"UnhealthyPartitions": %d}`, looks.Add(1)-1)
	}))
	defer router.Close()
	status := Status{Check: true, Access: Access{client: client.New([]string{router.URL}, "id", "secret"), out: io.Discard}}
	if err := status.Run(t.Context()); err == nil {
		t.Error("it went by what control knew at first")
	}
}
