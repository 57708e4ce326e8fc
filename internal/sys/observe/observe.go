// Package observe lets a running process explain itself: structured logs,
// Prometheus metrics, health and readiness.
//
// A role logs through slog's default logger, which Logging sets up once for
// the process. It embeds Config in its own flags and calls Start.
package observe

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"heatsink/internal/sys/fdtable"
	"heatsink/internal/sys/listen"
	"heatsink/internal/sys/version"
)

// limits are those of --metrics, where nobody authenticates. A connection carries one request.
func limits(profiles bool) listen.Limits {
	connections := min(1024, fdtable.Limit()/8)
	l := listen.Limits{Connections: connections, Unauthenticated: connections, Bytes: 4 << 10, Time: 30 * time.Second}
	if profiles {
		l.Time = 10 * time.Minute // one takes as long as is asked
	}
	return l
}

// Config holds the flags that every role shares. Embed it with the tag `embed:""`.
type Config struct {
	// Metrics gives monitoring and rolling restarts something to ask, a gain that was not measured. It is off by default because the
	// port has no authentication, so the operator must choose who can reach it. Set it on every process in production, to a private
	// address. journal/client-limits.md has what bounds that port.
	Metrics string `help:"Serve /metrics, /healthz, /readyz and /replicatedz here, without authentication." placeholder:"HOST:PORT"`
	// Pprof shows where a process spends its CPU and memory, and makes nothing faster by itself; its cost was not measured. It is off
	// by default because anyone who reaches the port could read profiles, and hold a connection for ten minutes. Turn it on while you
	// look into a slow or large process. journal/router-cpu.md shows what profiles found.
	Pprof bool `help:"Also serve Go's profiles under /debug/pprof/ on --metrics. Anyone who reaches that port can then read them."`
}

// A Server reports on one process. Until SetReady is called it is healthy but not ready.
type Server struct {
	// Registry is what /metrics serves. It starts with the Go runtime's and the process's own metrics.
	Registry *prometheus.Registry

	ready      atomic.Pointer[func() error]
	replicated atomic.Pointer[func() bool] // nil in a role that has no replicas
	http       *http.Server
}

// Start listens at once, so that a taken port is reported before any work begins.
// With no address in the Config it returns a Server that serves nothing.
func Start(cfg Config) (*Server, error) {
	s := &Server{Registry: prometheus.NewRegistry()}
	s.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.SetReady(func() error { return errors.New("starting") })
	s.Registry.MustRegister(Condition("heatsink_ready", "1 while /readyz gives 200.", func() bool { return s.isReady() == nil }))
	build := prometheus.GaugeOpts{Name: "heatsink_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version.String()}}
	s.Registry.MustRegister(prometheus.NewGaugeFunc(build, func() float64 { return 1 }))
	slog.Info("starting", "version", version.String())
	s.http = &http.Server{Handler: s.routes(cfg.Pprof)}
	s.http.SetKeepAlivesEnabled(false)
	if cfg.Metrics == "" {
		if cfg.Pprof {
			return nil, errors.New("--pprof needs --metrics")
		}
		return s, nil
	}
	listener, err := listen.TCP(cfg.Metrics, limits(cfg.Pprof))
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	go func() {
		if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("no longer serving metrics", "err", err)
		}
	}()
	return s, nil
}

// SetReady gives the check behind /readyz: nil if the process can do its job,
// or else what it is waiting for. The check is called from any goroutine.
func (s *Server) SetReady(check func() error) { s.ready.Store(&check) }

// SetReplicated gives the check that /replicatedz adds to that of /readyz. It must come before the first SetReady.
func (s *Server) SetReplicated(check func() bool) { s.replicated.Store(&check) }

func (s *Server) isReady() error { return (*s.ready.Load())() }

// isReplicated says whether another node may be taken away, as far as this process is concerned.
func (s *Server) isReplicated() error {
	if err := s.isReady(); err != nil {
		return err
	}
	if check := s.replicated.Load(); check != nil && !(*check)() {
		return errors.New("since this node started, control has not seen all of its partitions with three replicas up and caught up")
	}
	return nil
}

func probe(check func() error, good string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, good)
	}
}

// Condition returns a gauge that is 1 while something holds, and otherwise 0.
func Condition(name, help string, holds func() bool) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
		if holds() {
			return 1
		}
		return 0
	})
}

// ClockSkew returns a gauge of how far this machine's wall clock is ahead of the cluster's time.
func ClockSkew(skew func() time.Duration) prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "heatsink_clock_skew_seconds", Help: "How far this machine's clock is ahead of the time that most nodes agree on."}
	return prometheus.NewGaugeFunc(opts, func() float64 { return skew().Seconds() })
}

// Close stops serving.
func (s *Server) Close() error { return s.http.Close() }

func (s *Server) routes(profiles bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", newScraper(s.Registry))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /readyz", probe(s.isReady, "ready"))
	mux.Handle("GET /replicatedz", probe(s.isReplicated, "replicated"))
	if profiles {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return mux
}

// SecretsRevision tells an operator when a process has taken up a step of a rotation.
func SecretsRevision(revision func() int64) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "heatsink_secrets_revision", Help: "The revision of the certificates in use. Each step of a rotation adds one.",
	}, func() float64 { return float64(revision()) })
}
