package terminal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

func (c *OnTable) look(ctx context.Context, since int64, keys int) (heat inspect.Heat, err error) {
	err = c.call(ctx, inspect.DescribeHeat, client.About(c.Table, object{"Since": since, "Keys": keys}), &heat)
	return heat, err
}

func warnOfSilence(p *page, heat inspect.Heat) {
	if len(heat.Silent) > 0 {
		p.line("No answer from %s, so this may be incomplete.", strings.Join(heat.Silent, ", "))
	}
}

// HotKeys shows a table's heat.
type HotKeys struct {
	OnTable `embed:""`
	Limit   int `help:"Show so many keys." default:"20"`
}

// Help is shown by --help.
func (*HotKeys) Help() string {
	return `It takes a second or two: nodes note names and latencies only while somebody looks. Bystanders are the keys that share a partition with a hot key, or did in the last minute. Latencies are taken at the leaders, of served writes and strong reads.`
}

// Run runs the command.
func (c *HotKeys) Run(ctx context.Context) error {
	heat, err := c.watch(ctx, c.Limit)
	if err != nil {
		return err
	}
	indexes, failures := make([]inspect.Heat, len(heat.Lags)), make([]error, len(heat.Lags))
	var looking sync.WaitGroup
	for i, lag := range heat.Lags {
		index := OnTable{wire.HiddenName(lag.TableName, lag.IndexName), c.Access}
		looking.Go(func() { indexes[i], failures[i] = index.watch(ctx, c.Limit) })
	}
	looking.Wait()
	return c.show(heat, func(p *page) {
		showHeat(p, heat)
		for i, lag := range heat.Lags {
			if p.line("\nThe global index %s is %s.", wire.HiddenName(lag.TableName, lag.IndexName), lag.Summary); failures[i] != nil {
				p.line("Its keys can't be shown: %v", failures[i])
			} else {
				showHeat(p, indexes[i])
			}
		}
	})
}

// watch returns the heat of a whole second.
func (c *OnTable) watch(ctx context.Context, keys int) (inspect.Heat, error) {
	// The second in which the look begins is never whole, so wait for the one after it.
	const pollEvery, polls = 500 * time.Millisecond, 10
	heat, err := c.look(ctx, 0, keys)
	since := heat.Until + 1
	heat.Seconds = nil
	for poll := 0; err == nil && len(heat.Seconds) == 0 && poll < polls; poll++ {
		if err = sleep(ctx, pollEvery); err == nil {
			heat, err = c.look(ctx, since, keys)
		}
	}
	return heat, err
}

func showHeat(p *page, heat inspect.Heat) {
	warnOfSilence(p, heat)
	if len(heat.Seconds) > 0 {
		showSecond(p, heat.Picture, heat.Seconds[len(heat.Seconds)-1])
	}
	showKeys(p, heat.Keys)
	for _, cause := range heat.Causes {
		p.line("Requests are refused because %s.", cause.Text)
	}
}

func showSecond(p *page, table heatmap.Picture, s heatmap.Second) {
	p.line("UNITS/S\tBUDGET\tSERVED\tOF WHICH BORROWED\tREFUSED\tSHARED")
	p.row("reads", table.ReadBudget, s.Reads.Served, s.Reads.Borrowed, s.Reads.Refused, s.Reads.Shared)
	p.row("writes", table.WriteBudget, s.Writes.Served, s.Writes.Borrowed, s.Writes.Refused, "")
	p.line("\nREQUESTS/S\tSERVED\tREFUSED\tREAD P99\tWRITE P99")
	crowd := func(name string, e heatmap.Experience) { p.row(name, e.Served, e.Refused, p99(e.Reads), p99(e.Writes)) }
	crowd("hot keys", s.Hot)
	crowd("bystanders", s.Bystanders)
	crowd("others", s.Others)
	p.line("")
}

func p99(l heatmap.Latency) string {
	if l.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f ms", l.P99)
}

func showKeys(p *page, keys []heatmap.Key) {
	if len(keys) == 0 {
		p.line("No key is busy.")
		return
	}
	p.line("HASH\tHOT\tASKED\tSERVED\tKEY")
	for _, k := range keys {
		p.row(k.Hash, k.Hot, k.Demand, k.Served, k.Name)
	}
	if advised := slices.IndexFunc(keys, func(k heatmap.Key) bool { return slices.Contains(k.WouldHelp, wire.ShareReadsTag) }); advised >= 0 {
		p.line("The ceiling refuses reads of %s. With the tag %s=on, one read would answer all who ask the same.", keys[advised].Hash, wire.ShareReadsTag)
	}
	if advised := slices.IndexFunc(keys, func(k heatmap.Key) bool { return slices.Contains(k.WouldHelp, wire.CombineWritesTag) }); advised >= 0 {
		p.line("The ceiling refuses writes to %s. With the tag %s=on, many small writes would count as one.", keys[advised].Hash, wire.CombineWritesTag)
	}
	if !slices.ContainsFunc(keys, func(k heatmap.Key) bool { return k.Name != "" }) {
		p.line("A name is shown once its key is asked for again, and only to an access key that may read the table.")
	}
}

// Splits shows a table's splits and merges.
type Splits struct {
	OnTable `embed:""`
}

// Help is shown by --help.
func (*Splits) Help() string {
	return `Each node remembers the latest splits and merges that it took part in. For why a partition has not split, see "heatsink partitions".`
}

// Run runs the command.
func (c *Splits) Run(ctx context.Context) error {
	heat, err := c.look(ctx, time.Now().Unix(), 1)
	if err != nil {
		return err
	}
	return c.show(object{"Splits": heat.Splits, "SharedReads": heat.SharedReads, "SharedReaders": heat.SharedReaders, "Silent": heat.Silent}, func(p *page) {
		warnOfSilence(p, heat)
		p.line("TIME\tFIRST HASH\tLAST HASH\tCHANGE\tREASON")
		for _, s := range slices.Backward(heat.Splits) {
			change := "merged"
			if s.Pieces > 1 {
				change = fmt.Sprint("split in ", s.Pieces)
			}
			p.row(atSeconds(s.Time), s.FirstHash, s.LastHash, change, s.Reason)
		}
		if heat.SharedReads > 0 {
			p.line("\nSince its nodes started, %d shared reads have answered %d clients.", heat.SharedReads, heat.SharedReaders)
		}
	})
}
