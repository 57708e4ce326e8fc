package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/sys/wait"
)

// RouterConfig holds the flags of "heatsink-lab scale router".
type RouterConfig struct {
	Shape  `embed:""`
	Manner `embed:""`

	Routers     []string       `help:"Programs to run as the router, in turns (default: --binary)." type:"existingfile" placeholder:"FILE"`
	Env         []string       `help:"Add to the router's environment." placeholder:"NAME=VALUE"`
	Rates       []float64      `help:"Requests a second to offer, one after another." default:"7500,30000"`
	Repeats     int            `help:"How many turns each program gets." default:"1"`
	Connections int            `help:"Clients' connections, which take turns." default:"4096"`
	WarmUp      time.Duration  `help:"How long each rate is offered before it is measured." default:"3s"`
	Each        time.Duration  `help:"How long each rate is measured." default:"6s"`
	LoseZone    bool           `help:"Freeze a zone's nodes a third of the way through each measurement."`
	Show        *regexp.Regexp `help:"Show the router's metrics that match, as each measurement ends. A total is shown as a rate." default:"^heatsink_router_(queued_requests|lateness_seconds|answers_waiting|lock_.*|ranks_heard_total)$" placeholder:"REGEXP"`
}

// RunRouter prints a line for each program and rate.
func RunRouter(ctx context.Context, cfg RouterConfig, out io.Writer) error {
	if len(cfg.Rates) == 0 || slices.Min(cfg.Rates) < 1 || cfg.Connections < 1 || cfg.Each <= 0 {
		return errors.New("--rates, --connections and --each must be positive")
	}
	if len(cfg.Routers) == 0 {
		cfg.Routers = []string{cfg.Binary}
	}
	return cfg.with(ctx, out, cluster.Router, func(ctx context.Context, r *rig) error {
		r.world.manner.Store(&cfg.Manner)
		router := r.cluster.Members(cluster.Router)[0]
		router.Env = append(router.Env, cfg.Env...)
		for _, router.Argv[0] = range slices.Repeat(cfg.Routers, max(cfg.Repeats, 1)) {
			took, err := restart(ctx, router)
			if err != nil {
				return err
			}
			fmt.Fprintf(out, "%s was ready in %.1f s. Its profiles are at http://%s/debug/pprof\n", router.Argv[0], took.Seconds(), router.Metrics)
			for _, rate := range cfg.Rates {
				if err := cfg.trial(ctx, r, router, rate); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// restart returns how long the member took to be ready.
func restart(ctx context.Context, m *cluster.Member) (time.Duration, error) {
	m.Kill()
	began := time.Now()
	if err := m.Start(); err != nil {
		return 0, err
	}
	err := m.WaitReady(ctx)
	return time.Since(began), err
}

func (cfg RouterConfig) trial(ctx context.Context, r *rig, router *cluster.Member, rate float64) error {
	keys := r.cluster.Manifest()
	l := load{
		endpoint: router.Address, signer: sigv4.NewSigner(keys.AccessKey, keys.SecretKey), tables: r.shares,
		rate: rate, connections: cfg.Connections, warmUp: cfg.WarmUp, measured: cfg.Each,
	}
	samples := make(chan []sample, 1)
	go func() { samples <- l.run(ctx) }()
	if cfg.LoseZone {
		time.AfterFunc(cfg.WarmUp+cfg.Each/3, func() { r.world.freeze(func(n *node) bool { return n.zone == 0 }) })
		defer r.world.freeze(func(*node) bool { return false })
	}
	wait.For(ctx, cfg.WarmUp)
	end := time.Now().Add(cfg.Each)
	before, errBefore := router.Scrape(ctx)
	wait.For(ctx, time.Until(end))
	after, errAfter := router.Scrape(ctx)
	if err := errors.Join(errBefore, errAfter); err != nil {
		return err
	}

	took, inRouter := map[outcome][]time.Duration{}, []time.Duration(nil)
	for _, s := range <-samples {
		if took[s.outcome] = append(took[s.outcome], s.took); s.outcome == served {
			inRouter = append(inRouter, s.inRouter)
		}
	}
	perSecond := func(series string) float64 { return (after[series] - before[series]) / cfg.Each.Seconds() }
	servedRate, cores := float64(len(took[served]))/cfg.Each.Seconds(), perSecond("process_cpu_seconds_total")
	fmt.Fprintf(r.out, "%6.0f offered: %6.0f served, p50 %.1f p99 %.1f max %.0f ms, in the router p50 %.2f p99 %.1f | %d refused, p50 %.0f p99 %.0f ms; %d unanswered | %.2f cores, %.0f µs each, %.0f MiB |",
		rate, servedRate, quantileMs(took[served], 0.5), quantileMs(took[served], 0.99), quantileMs(took[served], 1), quantileMs(inRouter, 0.5), quantileMs(inRouter, 0.99),
		len(took[refused]), quantileMs(took[refused], 0.5), quantileMs(took[refused], 0.99), len(took[unanswered]), cores, 1e6*cores/servedRate, after["process_resident_memory_bytes"]/(1<<20))
	for _, series := range slices.Sorted(maps.Keys(after)) {
		if shown := after[series]; cfg.Show.MatchString(series) {
			if strings.Contains(series, "_total") {
				shown = perSecond(series)
			}
			fmt.Fprintf(r.out, " %s %.4g", strings.TrimPrefix(series, "heatsink_router_"), shown)
		}
	}
	fmt.Fprintln(r.out)
	if n := len(took[wrong]); n > 0 {
		return fmt.Errorf("%d answers were wrong", n)
	}
	return nil
}
