package dynamo

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics are labelled by call and outcome, never by table, so their number is fixed.
type metrics struct {
	requests *prometheus.CounterVec
	seconds  *prometheus.HistogramVec
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	return metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "heatsink_requests_total",
			Help: "Requests from clients, by call and by outcome: done, rejected, unknown, conflict, or the reason for a refusal.",
		}, []string{"call", "outcome"}),
		seconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "heatsink_request_seconds",
			Help:    "Time taken by requests that were done. Refusals are left out, since they would flatter it.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}, []string{"call"}),
	}
}

// A meter holds one call's series, so that recording looks nothing up.
type meter struct {
	requests [len(outcomeNames)]prometheus.Counter
	seconds  prometheus.Observer
}

func (m metrics) meter(call string) *meter {
	meter := &meter{seconds: m.seconds.WithLabelValues(call)}
	for outcome, name := range outcomeNames {
		meter.requests[outcome] = m.requests.WithLabelValues(call, name)
	}
	return meter
}

func (m *meter) record(result outcome, start time.Time) {
	m.requests[result].Inc()
	if result == done {
		m.seconds.Observe(time.Since(start).Seconds())
	}
}
