package observe

import (
	"bytes"
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

// scrapesPerSecond is far more than any monitor asks for.
const scrapesPerSecond = 50

// A scraper serves /metrics. Anyone may ask, and gathering takes the time of those who do the process's work.
// So it gathers only so often, and all the requests that wait meanwhile share the result. None is refused.
type scraper struct {
	registry prometheus.Gatherer
	pace     *rate.Limiter
	shared   singleflight.Group
}

func newScraper(registry prometheus.Gatherer) *scraper {
	return &scraper{registry: registry, pace: rate.NewLimiter(scrapesPerSecond, scrapesPerSecond)}
}

func (s *scraper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	page, err, _ := s.shared.Do("", func() (any, error) { return s.render() })
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	_, _ = w.Write(page.([]byte)) // the client has gone
}

func (s *scraper) render() ([]byte, error) {
	_ = s.pace.Wait(context.Background()) // it fails only if the context ends
	families, err := s.registry.Gather()
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&page, family); err != nil {
			return nil, err
		}
	}
	return page.Bytes(), nil
}
