package scale

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestARealRouterServesFromStandInNodes(t *testing.T) {
	var out strings.Builder
	err := RunRouter(t.Context(), RouterConfig{
		Shape: Shape{Binary: clustertest.Binary(t), Nodes: 6, Tables: 20}, Manner: Manner{Service: time.Millisecond, Ranks: 1000},
		Rates: []float64{200}, Connections: 8, Each: time.Second, Show: regexp.MustCompile("^$"),
	}, &out)
	if err != nil || !regexp.MustCompile(`offered: +[1-9]\d* served`).MatchString(out.String()) {
		t.Fatalf("%v\n%s", err, &out)
	}
}

func TestRealControlGivesStandInRoutersEveryMap(t *testing.T) {
	var out strings.Builder
	err := RunControl(t.Context(), ControlConfig{Shape: Shape{Binary: clustertest.Binary(t), Nodes: 6, Tables: 20}, Trials: []string{"starts", "failover"}}, &out)
	if err != nil || !strings.Contains(out.String(), "2 of 2 routers got every map") {
		t.Fatalf("%v\n%s", err, &out)
	}
}
