package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// stock fills a new table, and returns what it then holds.
func (r *Run) stock(name string, items int) map[string]string {
	t := r.newTable(name, false, 3000, 3000, "partitions", "12", "reshape", "off")
	r.putMany(t, items, func(i int) object {
		return (&Op{Place: t.place(fmt.Sprint("k", i), 0), Name: fmt.Sprint("w", i), Size: 700}).item()
	})
	all := r.contents(name, "")
	need(len(all) == items, "%s has %d items of %d", name, len(all), items)
	return all
}

// replaceZones gives each zone empty disks, the moment that status --check lets it.
func (r *Run) replaceZones() {
	want := r.stock("stock", 2000)
	if !r.control {
		// With no moves by hand, which would put two replicas in one zone for as long as they go on.
		gold, goods := r.ledger("gold", 1500), r.ledger("goods", 1500)
		r.trade(Trade{Rate: 100, Keys: 8, Lifetime: 3 * time.Second}, gold, goods)
		r.flutter(gold.Name, "")
		r.reshapeIndex(goods, "fixed")
	}
	zones := [][]*Member{r.nodes}
	if !r.control {
		zones = nil
		for i := range 6 {
			zones = append(zones, []*Member{r.nodes[i%3], r.nodes[i%3+3], r.controls[i%3]})
		}
	}
	for i, zone := range zones {
		up := r.reboot(zone...)
		each(zone, func(m *Member) { must(os.RemoveAll(m.dir)) })
		r.loads.Go(up)
		if r.stopping.Store(i > 2); !r.control && !r.awaitCheck(90*time.Second) {
			break
		}
	}
	got := r.contents("stock", "")
	r.judge(114, maps.Equal(got, want), "%d items of %d can be read", len(got), len(want))
}

// damageStore flips bytes in the only running node that has a write. Its store must be kept, and serve once it is mended.
func (r *Run) damageStore() {
	damaged, ignorant, witness := r.nodes[0], r.nodes[1], r.nodes[2]
	r.stock("stock", 500)
	upIgnorant := r.down(syscall.SIGKILL, ignorant)
	for i := range 100 {
		r.admin("UpdateItem", addOne("stock", fmt.Sprint("k", i)), nil)
	}
	want := r.contents("stock", "")
	upWitness := r.down(syscall.SIGKILL, witness)
	upDamaged, data := r.down(syscall.SIGKILL, damaged), filepath.Join(damaged.dir, "data")
	flip := func(dir string) {
		manifests, _ := filepath.Glob(filepath.Join(dir, "MANIFEST-*"))
		need(len(manifests) > 0, "%s has no manifest", dir)
		text, err := os.ReadFile(slices.Max(manifests))
		must(err)
		text[10] ^= 0xff
		must(os.WriteFile(slices.Max(manifests), text, 0o644))
	}
	flip(data)
	r.start(damaged)
	r.loads.Go(upIgnorant)
	time.Sleep(20 * time.Second) // which is over --grace
	var reply struct{ Item wireItem }
	served := r.call(r.routers[0], "GetItem", object{"TableName": "stock", "Key": keyOf("k0"), "ConsistentRead": true}).decode(&reply)
	r.judge(46, !served || reply.Item["n"].N == "1", "beside a damaged store, a strong read gave %v", reply.Item["n"])
	damaged.stop(syscall.SIGTERM)
	kept, _ := filepath.Glob(filepath.Join(damaged.dir, "damaged-*"))
	if r.control {
		each(kept, func(dir string) { must(os.RemoveAll(dir)) })
		kept, _ = filepath.Glob(filepath.Join(damaged.dir, "damaged-*"))
	}
	if !r.judge(101, len(kept) == 1, "a damaged store that is still needed is kept as %v", kept) {
		each([]func(){upDamaged, upWitness}, func(up func()) { up() })
		return
	}
	flip(kept[0])
	must(os.Rename(data, data+".new"))
	must(os.Rename(kept[0], data))
	r.loads.Go(upDamaged)
	time.Sleep(3 * time.Second) // a store that was put back waits for the dead node, or for an operator's word
	out, _ := r.cli(20*time.Second, "trust-disks", "--yes", "--secrets", r.secrets(), damaged.Address)
	if r.say("trust-disks: %s", out); strings.Contains(out, "--accept-old "+damaged.Address) {
		out, _ = r.cli(20*time.Second, "trust-disks", "--yes", "--accept-old", damaged.Address, "--secrets", r.secrets(), damaged.Address)
		r.say("with --accept-old: %s", out)
	}
	got := r.contents("stock", "")
	r.judge(101, maps.Equal(got, want), "with its mended store back, a table differs, and %d items of %d can be read", len(got), len(want))
	upWitness()
}

func init() {
	scenarios = append(scenarios,
		&Scenario{Name: "zones", Followed: true, Play: (*Run).replaceZones, Shows: map[int][]int{114: ledgerSafety},
			About: "each zone in turn gets empty disks as soon as status --check passes; control: all at once, which must fail"},
		&Scenario{Name: "damaged", Play: (*Run).damageStore, Nodes: 3,
			About: "the only running node with the latest writes has a corrupt file, which is mended; control: its kept store is deleted, which must fail"})
}

// limit lowers one of a member's resource limits for a while, so that its opens or its writes fail. It may then exit, and is started again.
func (r *Run) limit(d time.Duration, m *Member, resource string) {
	defer r.out("limit "+resource, m)()
	m.mu.Lock()
	m.expected = true
	pid, exited := fmt.Sprint(m.process.Pid), m.exited
	m.mu.Unlock()
	must(shell("prlimit", "--pid", pid, "--"+resource+":"))
	time.Sleep(d)
	select {
	case <-exited:
	default:
		shell("prlimit", "--pid", pid, "--nofile=4096:", "--fsize=unlimited:") // it may be exiting
		time.Sleep(3 * time.Second)
	}
	select {
	case <-exited:
		r.say("%s has exited", m.Name)
		r.start(m)
	default:
		m.mu.Lock()
		m.expected = false
		m.mu.Unlock()
	}
	r.awaitReady(m)
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "tx-limits", Nodes: 3, Network: true, Ceiling: 5000, Shows: map[int][]int{46: ledgerSafety},
		About: "transactions, indexes, backups and large items, while nodes' opens fail and their writes are cut short",
		Play: func(r *Run) {
			gold, goods := r.market(Trade{Rate: 150, Keys: 8, Lifetime: 3 * time.Second, Hasty: true})
			r.backUpLedger(gold)
			r.backfills(goods)
			t := r.table("replays", true, 8000, 8000, "partitions", "4", "reshape", "off")
			r.mixed(t.places("match", 200, 1, 3, 5), 40, func(random *rand.Rand) int { return sized(random, pick(random, []int{1, 20, 100})) })
			r.inflict(10, 1, func() {
				resource := pick(r.random, []string{"nofile=3", fmt.Sprint("fsize=", r.random.IntN(1<<20))})
				each(r.some(1+r.random.IntN(3), r.nodes), func(m *Member) { r.limit(3*time.Second, m, resource) })
			})
		}})
}
