// Package calls times each of the store's calls through the AWS SDK for Go, one at a time and with the limits out of
// the way. It checks every answer, and sets each time beside a floor. docs/performance.md has the results.
package calls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"heatsink/internal/cli/cluster"
)

// roomy is a ceiling or budget that is never reached.
const roomy = 2_000_000

// Config is the command's flags.
type Config struct {
	Binary string         `help:"The heatsink program to measure." type:"existingfile" required:"" placeholder:"FILE"`
	Sizes  []int          `help:"Sizes of items, in bytes." default:"100,4000,400000"`
	Fields bool           `help:"Fill items with a map of small fields, not with one string."`
	Scale  int            `help:"Multiply the tables, which have 20,000 items or 40 MB, whichever is less." default:"1"`
	Each   time.Duration  `help:"How long to repeat each call." default:"500ms"`
	Only   *regexp.Regexp `help:"Time only the calls whose names match." default:"." placeholder:"REGEXP"`
}

// A rig is a cluster, and the ways to reach it and its floor.
type rig struct {
	Config
	out           io.Writer
	dir           string
	cluster       *cluster.Cluster
	floor         *floor
	plain, secure route
	retries       atomic.Int64
}

// Run starts a cluster of three nodes, and prints a line for each call and size.
func Run(ctx context.Context, cfg Config, out io.Writer) (err error) {
	if cfg.Scale < 1 || len(cfg.Sizes) == 0 || slices.Min(cfg.Sizes) < 100 || slices.Max(cfg.Sizes) > 400_000 {
		return errors.New("--scale must be positive, and --sizes from 100 to 400000")
	}
	r := &rig{Config: cfg, out: out}
	if r.dir, err = os.MkdirTemp("", "heatsink-calls-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.dir)
	if r.floor, err = startFloor(r.dir); err != nil {
		return err
	}
	defer r.floor.close()
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	defer r.cluster.LoseMarks()
	defer r.cluster.Kill()

	fmt.Fprintf(out, "%-22s %7s %9s %9s %9s %9s %9s %6s\n", "times in ms", "bytes", "median", "floor", "with TLS", "floor", "longest", "calls")
	for _, size := range cfg.Sizes {
		if err := r.timeSize(ctx, size); err != nil {
			return errors.Join(fmt.Errorf("items of %d bytes: %w", size, err), r.cluster.Crashed())
		}
	}
	fmt.Fprintf(out, "Every answer was right. Retries: %d\n", r.retries.Load())
	return r.cluster.Crashed()
}

// startCluster gives the second of two routers the floor's certificate.
func (r *rig) startCluster(ctx context.Context) (err error) {
	pem := filepath.Join(r.dir, "router.pem")
	if err := r.floor.saveCertificate(pem); err != nil {
		return err
	}
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		Binary: r.Binary, Dir: filepath.Join(r.dir, "cluster"), Routers: 2, Ceiling: roomy, Backups: "file://" + filepath.Join(r.dir, "backups"),
		Customize: func(m *cluster.Member) error {
			if m.Name == "router-1" {
				m.Env = append(m.Env, "HEATSINK_TLS_CERT="+pem, "HEATSINK_TLS_KEY="+pem)
			}
			return nil
		},
	})
	if err != nil {
		return err
	}
	m := r.cluster.Manifest()
	r.plain = r.routeTo("http://"+m.Endpoints()[0], r.floor.plain)
	r.secure = r.routeTo("https://"+m.Endpoints()[1], r.floor.secure)
	return nil
}

func (r *rig) timeSize(ctx context.Context, size int) error {
	for _, index := range []indexKind{noIndex, localIndex, globalIndex} {
		t := newTable(r.Config, size, index)
		calls := slices.DeleteFunc(t.calls(), func(c call) bool { return !r.Only.MatchString(c.name) })
		jobs := slices.DeleteFunc(r.jobs(t), func(j job) bool { return !r.Only.MatchString(j.names) })
		if len(calls)+len(jobs) == 0 {
			continue
		}
		if err := r.fill(ctx, t); err != nil {
			return err
		}
		for _, c := range calls {
			if err := r.timeCall(ctx, size, c); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
		}
		for _, j := range jobs {
			if err := j.run(ctx, t); err != nil {
				return fmt.Errorf("%s: %w", j.names, err)
			}
		}
		if err := r.checkAndDelete(ctx, t, t.name); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) timeCall(ctx context.Context, size int, c call) error {
	line := fmt.Sprintf("%-22s %7d", c.name, size)
	var all []float64
	for _, via := range []route{r.plain, r.secure} {
		times, err := Repeat(r.Each, func() (float64, error) { return c.next().time(ctx, via.store) })
		if err != nil {
			return err
		}
		last := c.next()
		if _, err := last.time(ctx, via.recorded); err != nil {
			return err
		}
		r.floor.toSync.Store(int64(last.written))
		floors, err := Repeat(r.Each/4, func() (float64, error) { return last.time(ctx, via.floor) })
		if err != nil {
			return err
		}
		line, all = line+fmt.Sprintf(" %9.2f %9.2f", times[len(times)/2], floors[len(floors)/2]), append(all, times...)
	}
	_, err := fmt.Fprintf(r.out, "%s %9.2f %6d\n", line, slices.Max(all), len(all))
	return err
}

// Repeat times something for so long, but at least five times, and returns the times sorted.
func Repeat(period time.Duration, once func() (float64, error)) (times []float64, _ error) {
	for start := time.Now(); len(times) < 5 || time.Since(start) < period; {
		took, err := once()
		if err != nil {
			return nil, err
		}
		times = append(times, took)
	}
	slices.Sort(times)
	return times, nil
}

func (a attempt) time(ctx context.Context, db sdk) (milliseconds float64, _ error) {
	sent := time.Now()
	got, err := a.send(ctx, db)
	milliseconds = millisecondsSince(sent)
	if err == nil && a.undo != nil {
		_, err = a.undo(ctx, db)
	}
	return milliseconds, cmp.Or(err, same(got, a.want))
}

func millisecondsSince(t time.Time) float64 { return 1000 * time.Since(t).Seconds() }
