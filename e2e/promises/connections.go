package main

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// badConnections spoils single connections between members for a while. One is reset at both ends, or stalls and then delivers
// what it has held, or is closed at one end while it holds that. Some members also lose packets at random.
func (r *Run) badConnections(d time.Duration) {
	members := slices.Concat(r.nodes, r.routers)
	back, end := r.out("bad connections", members...), r.now()+d
	each(members, func(m *Member) {
		random := r.source(fmt.Sprint("connections ", m.Name, end))
		inside := func(argv ...string) string {
			out, _ := exec.Command("nsenter", append([]string{"--net=/run/netns/" + m.Name}, argv...)...).Output()
			return string(out)
		}
		for r.now() < end {
			time.Sleep(between(random, 0.2, 2))
			var peers [][2]string // local and remote addresses
			for line := range strings.Lines(inside("ss", "-Htn", "state", "established")) {
				if f := strings.Fields(line); len(f) > 3 && slices.ContainsFunc(members, func(o *Member) bool { return strings.Contains(f[3], o.IP+":") }) {
					peers = append(peers, [2]string{f[2], f[3]})
				}
			}
			if peers == nil {
				continue
			}
			c := pick(random, peers)
			port := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
			reset := func() { inside("ss", "-K", "src", c[0], "dst", c[1]) }
			switch choice := random.IntN(6); choice {
			case 0, 1:
				reset()
			case 2:
				inside("nft", "add rule ip cut in ip saddr != 10.201.0.1 numgen random mod 100 < 15 drop")
				time.Sleep(between(random, 0.1, 1))
			default:
				inside("nft", fmt.Sprintf("add rule ip cut in tcp dport %s tcp sport %s drop", port(c[0]), port(c[1])))
				if time.Sleep(between(random, 0.02, pick(random, []float64{0.1, 0.1, 0.7, 2}))); choice == 3 {
					reset()
				}
			}
			m.hear()
		}
	})
	time.Sleep(time.Second)
	back()
}

func init() {
	add := func(name, about string, load func(r *Run)) {
		scenarios = append(scenarios, &Scenario{Name: name, About: about + ", while connections are reset, stall and lose packets", Nodes: 4, Network: true,
			Shows: map[int][]int{9: ledgerSafety},
			Play:  func(r *Run) { load(r); r.badConnections(40 * time.Second) }})
	}
	add("tx-resets", "transactions, indexes, backfills and backups", func(r *Run) {
		gold, goods := r.market(Trade{Rate: 150, Keys: 8, Lifetime: 3 * time.Second, Hasty: true})
		r.backUpLedger(gold)
		r.backfills(goods)
	})
	add("crowds-resets", "every kind of call on three hot keys, combined and shared", func(r *Run) { r.crowd(400, 2000) })
}
