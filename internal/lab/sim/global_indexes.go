package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// In the seeds from firstGlobalIndexSeed on, one more table has global indexes, which come and go while it is written to.
// Their hidden tables are split, merged and moved like any other, and an indexWatch sees every entry that any replica stores.
const firstGlobalIndexSeed = 24_000_000_000

// Each write of a player gives it a new "serial", and each that changes its guild or score, a new "move". So no two states have the same entry.
var guildIndexes = []*wire.Index{
	{Name: "whole", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}, SortKey: "score", SortType: "N"},
	{Name: "unsorted", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}, Projection: wire.Index_INCLUDE, Included: []string{"move"}},
	{Name: "inverted", PartitionKey: &wire.KeyAttribute{Name: "score", Type: "N"}, SortKey: "move", SortType: "N", Projection: wire.Index_KEYS_ONLY},
}

// guilds is a table with global indexes, and its writers.
type guilds struct {
	w      *world
	table  *table
	watch  *indexWatch
	serial int64
}

// addGuilds asks for the table, with the first index.
func addGuilds(w *world, spec *wire.Table, indexBudget uint64) *guilds {
	spec.GlobalIndexes = []*wire.GlobalIndex{globalIndex(guildIndexes[0], indexBudget)}
	g := &guilds{w: w, table: w.control.create(spec, 0)}
	g.watch = newIndexWatch(w, g.table)
	w.guilds = g
	return g
}

func globalIndex(definition *wire.Index, budget uint64) *wire.GlobalIndex {
	return &wire.GlobalIndex{Definition: definition, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: budget}}
}

// playGuilds adds the table to a run with faults.
func playGuilds(w *world) {
	spec := specOf("guilds", 10, 600, 1+w.rng.IntN(2), !w.oneIn(3))
	spec.TtlAttribute = "expires"
	spec.Tags[wire.CombineWritesTag] = pick(w, "on", "off")
	budget := pick[uint64](w, 200, 600)
	g := addGuilds(w, spec, budget)
	w.every(w.around(25*ms), func() bool {
		if g.table.active && !w.clients.stopped {
			g.writeAtRandom()
		}
		return !w.clients.stopped
	})
	w.every(w.around(3*time.Second), func() bool {
		c, x := w.control, pick(w, guildIndexes[1:]...)
		update := &wire.IndexUpdate{Create: []*wire.GlobalIndex{globalIndex(x, budget)}}
		if w.oneIn(3) {
			update = &wire.IndexUpdate{Delete: []string{x.Name}}
		}
		if w.now < faultsEnd {
			_, _ = c.UpdateTable(c.now(), &wire.TableUpdate{Name: spec.Name, GlobalIndexes: update}) // it may be there already, or not yet
		}
		return w.now < faultsEnd
	})
}

// writeAtRandom keeps a few players busy, one of them in bursts. The others are large and seldom change, so a backfill takes several steps and has something to do.
func (g *guilds) writeAtRandom() {
	w := g.w
	switch {
	case w.oneIn(4):
		g.write(fmt.Sprint("quiet", w.rng.IntN(120)), w.rng.IntN(24<<10))
	case w.oneIn(6):
		for range 6 {
			g.write("busy0", 0)
		}
	default:
		g.write(fmt.Sprint("busy", w.rng.IntN(8)), 0)
	}
}

func (g *guilds) write(player string, padding int) {
	w := g.w
	it := g.player(player, fmt.Sprint("guild", w.rng.IntN(1+w.rng.IntN(6))), w.rng.Int64N(8))
	write := &wire.Write{Kind: wire.Write_PUT, Item: with(it, "padding", item.String(strings.Repeat("x", padding)))}
	update := func(action expr.Expr) *wire.Write {
		actions := expr.New(expr.Actions, expr.New(expr.Set, expr.Attr("serial"), expr.Const(item.Int(g.serial))), action)
		return &wire.Write{Kind: wire.Write_UPDATE, Item: with(nil, "pk", item.String(player)), Update: actions.Compile()}
	}
	switch w.rng.IntN(10) {
	case 0:
		write = &wire.Write{Kind: wire.Write_DELETE}
	case 1:
		write = update(expr.New(expr.Remove, expr.Attr("guild")))
	case 2: // only the whole entry changes
		write = update(expr.New(expr.Remove, expr.Attr("expires")))
	case 3:
		write.Item = with(write.Item, "expires", item.Int(w.wallMs()/1000))
	}
	g.send(player, write, func(*wire.Reply) {})
}

// player returns a state that no item has had.
func (g *guilds) player(name, guild string, score int64) item.Item {
	g.serial++
	it := with(with(nil, "pk", item.String(name)), "guild", item.String(guild))
	return with(with(with(it, "score", item.Int(score)), "move", item.Int(g.serial)), "serial", item.Int(g.serial))
}

// send makes one attempt at the write of the latest serial, at a node that believes it leads.
func (g *guilds) send(player string, write *wire.Write, then func(*wire.Reply)) {
	w, serial := g.w, g.serial
	body, err := write.MarshalVT()
	must(err)
	req := &wire.Request{
		Table: g.table.id, Kind: wire.Request_WRITE, Key: encoded(player), Hash: hashOf(g.table, player), Body: body,
		Units: item.WriteUnits(item.Item(write.Item).Size()), TimeoutMs: uint32(tryLimit / ms),
	}
	leaders := w.clients.claimants(g.table, req.Hash)
	if leaders == nil || w.bank.carries(g.table, req, then) {
		return
	}
	p := pick(w, leaders...).process
	p.after(w.network.latency(), func() {
		p.offer(req, func(reply *wire.Reply, _ queue.Flow) {
			if reply.Status == wire.Reply_REFUSED {
				g.watch.refused(serial)
			}
			if reply.Index != "" {
				w.counts["writes refused for an index"]++
			}
			then(reply)
		})
	})
}

// followCatalog keeps the world's list of tables in step with control's hidden ones, before any node hears of a change. It accepts nil.
func (g *guilds) followCatalog() {
	if g == nil {
		return
	}
	c := g.w.control
	c.tables = slices.DeleteFunc(c.tables, func(t *table) bool { return t.spec.Hidden() && c.Deleted(t.id) })
	described, _ := c.DescribeTable(g.table.name) // nil until it has been created
	for _, x := range described.GetGlobalIndexes() {
		name := wire.HiddenName(g.table.name, x.Definition.Name)
		if hidden, err := c.DescribeTable(name); err == nil && g.watch.indexes[x.Table] == nil {
			c.tables = append(c.tables, &table{id: x.Table, name: name, spec: hidden, routes: routeMap{c, name}})
			g.watch.add(x)
		}
		if x.Stage == wire.GlobalIndex_READY {
			g.watch.ready(x.Table)
		}
	}
}

// delay returns how much longer than the others a message is to take. A few batches come long after they have been given up.
func (g *guilds) delay(m *wire.PeerMessage) time.Duration {
	if len(m.GetFeedBatch().GetParts()) == 0 || !g.w.extremes || g.w.now >= faultsEnd || !g.w.oneIn(50) {
		return 0
	}
	g.w.counts["late batches of changes"]++
	return g.w.between(0, 2*time.Second)
}

// checkEnding waits until every index equals the table. It accepts nil.
func (g *guilds) checkEnding() bool {
	return g == nil || g.w.await(IndexesCatchUp, func() string {
		described, err := g.w.control.DescribeTable(g.table.name)
		if err != nil {
			return err.Error()
		}
		return g.watch.differences(described.GlobalIndexes)
	})
}
