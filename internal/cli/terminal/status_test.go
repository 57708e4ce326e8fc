package terminal

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestStatusSaysWhenRepairsWillEndAndHowFullDisksAre(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"Repairs": {"Partitions": 500, "Bytes": 225000000000, "Summary": "three again in about 7 min"}, "Nodes": [{"DiskSize": 200, "DiskUsed": 70}]}`)
	}))
	defer router.Close()
	var out strings.Builder
	status := Status{Access: Access{client: client.New([]string{router.URL}, "id", "secret"), out: &out}}
	if err := status.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"500 partitions have two replicas, with 210 GiB to copy; three again in about 7 min", " 35% "} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is missing from:\n%s", want, &out)
		}
	}
}

// D1012.
func TestCheckFailsWhileControlMayNotKnowEveryTable(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"InDoubt": true}`) }))
	defer router.Close()
	var out strings.Builder
	status := Status{Check: true, Access: Access{client: client.New([]string{router.URL}, "id", "secret"), out: &out}}
	if err := status.Run(t.Context()); err == nil || strings.Contains(out.String(), "is healthy") {
		t.Errorf("it ends with %v, and says:\n%s", err, &out)
	}
}

func TestStatusWaitsUntilANewControlHasHeardFromAll(t *testing.T) {
	var looks atomic.Int32
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if looks.Add(1) == 1 {
			fmt.Fprint(w, `{"JustElected": true, "UnhealthyPartitions": 6}`)
		} else {
			fmt.Fprint(w, `{"ControlHasMajority": true}`)
		}
	}))
	defer router.Close()
	var out strings.Builder
	status := Status{Access: Access{client: client.New([]string{router.URL}, "id", "secret"), out: &out}}
	if err := status.Run(t.Context()); err != nil || !strings.Contains(out.String(), "of which 0 unhealthy") {
		t.Errorf("it ended with %v, and said:\n%s", err, &out)
	}
}
