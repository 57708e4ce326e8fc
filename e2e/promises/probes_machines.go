package main

// As in probes_premises.go, --control takes each probe's premise away or spoils it, and it must then fail.

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// source names a file of the repository.
func source(path string) string {
	return absolute(filepath.Join(cmp.Or(os.Getenv("SOURCE"), "../.."), path))
}

type nodeStatus struct {
	Address, Zone, State string
	Cell, Leaders        int
}

func (r *Run) nodeStatuses() map[string]nodeStatus {
	var reply struct{ Nodes []nodeStatus }
	r.admin("Heatsink.DescribeCluster", object{}, &reply)
	all := map[string]nodeStatus{}
	for _, n := range reply.Nodes {
		all[n.Address] = n
	}
	return all
}

func (m *Member) metric(name string) (value string) {
	response, err := (&http.Client{Timeout: 2 * time.Second}).Get("http://" + m.Metrics + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, name) {
			return line
		}
	}
	return ""
}

// joins reports whether another router, with these secrets, gets ready.
func (r *Run) joins(secrets string) bool {
	m := &Member{Metrics: "10.201.0.1:7305"}
	cmd := exec.Command(r.bin, "router", "--secrets", secrets, "--listen", "10.201.0.1:7300", "--metrics", m.Metrics, "--control", r.controls[0].Address+","+r.controls[1].Address+","+r.controls[2].Address)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	return r.await(5*time.Second, func() bool { ready, _ := m.ready(); return ready })
}

func (r *Run) probeCertificates() {
	export := func(role string) string {
		dir := filepath.Join(r.dir, fmt.Sprint("secrets-", r.serial.Add(1)))
		must(shell(r.bin, "secrets", "export", "--secrets", r.secrets(), role, dir))
		return dir
	}
	for _, m := range []*Member{r.nodes[0], r.controls[0]} {
		c, err := tls.DialWithDialer(&net.Dialer{Timeout: 2 * time.Second}, "tcp", m.Address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		if err == nil { // TLS 1.3 tells of a missing certificate only at the first read
			c.SetDeadline(time.Now().Add(3 * time.Second))
			_, err = c.Read(make([]byte, 1))
			c.Close()
		}
		r.judge(52, err != nil && !os.IsTimeout(err), "%s talks to a client without a certificate: %v", m.Name, err)
	}
	r.judge(52, !r.joins(export(unless(r, "node", "router"))), "a router runs on a node's secrets")
	old := export("router")
	for _, step := range unless(r, []string{"begin", "switch", "finish"}, nil) {
		const revision = "heatsink_secrets_revision"
		before := r.routers[0].metric(revision)
		must(shell(r.bin, "secrets", "rotate", "--secrets", r.secrets(), step))
		each(r.members(), func(m *Member) {
			r.judge(52, r.await(40*time.Second, func() bool { now := m.metric(revision); return now != "" && now != before }), "%s has not taken the step %s", m.Name, step)
		})
		r.rest(2 * time.Second)
	}
	r.judge(52, !r.joins(old), "a router runs on its secrets from before a rotation")
	need(r.joins(export("router")), "a router with the right secrets doesn't get ready")
}

// probeRudeClients holds connections open on every port of this cluster, with nothing, half a request, or noise.
func (r *Run) probeRudeClients(table string) {
	half := "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 16000000\r\n\r\n{"
	var held []net.Conn
	for _, m := range r.members() {
		for i := range 180 {
			if c, err := net.DialTimeout("tcp", []string{m.Address, m.Address, m.Metrics}[i%3], time.Second); err == nil {
				c.SetDeadline(time.Now().Add(time.Second))
				io.WriteString(c, []string{"", half, half[:20], noise[:4000]}[i%4])
				held = append(held, c)
			}
		}
	}
	if r.control {
		defer r.freeze(r.routers[0])()
	}
	for _, expression := range []string{strings.Repeat("(", 2000) + "n = n" + strings.Repeat(")", 2000), strings.Repeat("NOT ", 1000) + "n = m", noise} {
		a := r.call(r.routers[0], "Scan", object{"TableName": table, "Limit": 1, "FilterExpression": expression})
		r.judge(53, a.Outcome == Done || a.Outcome == Rejected, "a Scan with a wild filter was %s %s", a.Outcome, a.Reason)
	}
	each(r.members(), func(m *Member) {
		ready, why := m.ready()
		r.judge(53, ready, "beside idle and slow connections, %s isn't ready: %s", m.Name, why)
	})
	r.rest(5 * time.Second)
	each(held, func(c net.Conn) { c.Close() })
}

// probeTools runs those that are installed.
func (r *Run) probeTools() {
	run := func(argv ...string) (string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
		cmd.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=http://"+r.routers[0].Address, "AWS_DEFAULT_REGION=local", "AWS_PAGER=",
			"AWS_ACCESS_KEY_ID="+accessKey, "AWS_SECRET_ACCESS_KEY="+unless(r, secretKey, "wrong"))
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	if _, err := run("python3", "-c", "import boto3"); err == nil {
		want, err := os.ReadFile(source("examples/expected.txt"))
		must(err)
		out, err := run("python3", source("examples/python/shop.py"))
		r.judge(118, err == nil && out == string(want), "the example for Python: %v: %.300q", err, out)
	}
	if _, err := run("aws", "--version"); err == nil {
		out, err := run("aws", "dynamodb", "list-tables", "--endpoint-url", "http://"+r.routers[0].Address)
		r.judge(118, err == nil && strings.Contains(out, "players"), "aws dynamodb list-tables: %v: %.300q", err, out)
	}
}

func (r *Run) probeFirstRelease() {
	dir := filepath.Join(r.dir, "first")
	must(shell("python3", "-m", "zipfile", "-e", source("e2e/upgrade/testdata/d4b09e7.zip"), dir))
	sums := func() string {
		out, err := exec.Command("sh", "-c", `find "$0" -type f -exec cksum {} + | sort`, dir).Output()
		must(err)
		return string(out)
	}
	before := sums()
	for _, role := range []string{"node", "control"} {
		out, err := r.cli(5*time.Second, role, "--secrets", r.secrets(), "--dir", filepath.Join(dir, role+unless(r, "-0", "-new")), "--mark-dir", filepath.Join(r.marks, "first"+role), "--listen", "127.0.0.1:7400", "--control", "127.0.0.1:7400")
		r.judge(75, err != nil && strings.Contains(out, "import --from") && sums() == before, "a %s on 0.1's folder: %v: %.200q", role, err, out)
	}
}

// probeSlowNode narrows one node's link to less than its load. Its handover is timed from when it calls itself slow.
func (r *Run) probeSlowNode() {
	t := r.table("players", false, 2000, 2000, "partitions", "12", "reshape", "off")
	r.players(t, 400)
	r.rest(8 * time.Second)
	m := r.leader(t)
	back := r.out("slow link", m)
	lift := m.squeeze(unless(r, "250kbit", "1gbit"))
	began := r.now()
	shown := r.await(20*time.Second, func() bool { return r.nodeStatuses()[m.Address].State == "slow" })
	r.judge(72, shown, "%s is not shown as slow after 20 s", m.Name)
	r.say("it is shown as slow after %v", r.now()-began)
	r.judge(72, r.await(4*time.Second, func() bool {
		return !slices.ContainsFunc(r.partitions(t.Name), func(p Partition) bool { return p.Leader == m.Address })
	}), "%s still leads 4 s after it was shown as slow", m.Name)
	lift()
	r.judge(72, r.await(40*time.Second, func() bool { return r.nodeStatuses()[m.Address].State == "up" }), "%s is not up 40 s after its link was mended", m.Name)
	r.rest(3 * time.Second)
	back()
}

func (r *Run) probeCells() {
	var nodes map[string]nodeStatus
	var zones map[int]map[string]int
	if r.control {
		r.nodes = r.nodes[:3]
	}
	divided := r.await(60*time.Second, func() bool {
		nodes, zones = r.nodeStatuses(), map[int]map[string]int{}
		for _, m := range r.nodes {
			n := nodes[m.Address]
			if zones[n.Cell] == nil {
				zones[n.Cell] = map[string]int{}
			}
			zones[n.Cell][n.Zone]++
		}
		return len(zones) == 2 && !slices.ContainsFunc(slices.Collect(maps.Values(zones)), func(z map[string]int) bool { return min(z["zone-0"], z["zone-1"], z["zone-2"]) < 10 })
	})
	r.judge(73, divided, "after 60 s, the cells have these nodes in each zone: %v", zones)
	for i := range 4 {
		t, cells := r.table(fmt.Sprint("table", i), false, 100, 100, "partitions", "6"), map[int]bool{}
		gathered := r.await(30*time.Second, func() bool { // nodes that started late may still be changing cells
			nodes, cells = r.nodeStatuses(), map[int]bool{}
			for _, p := range r.partitions(t.Name) {
				for _, address := range p.Replicas {
					cells[nodes[address].Cell] = true
				}
			}
			return len(cells) == 1
		})
		r.judge(73, gathered, "after 30 s, %s, which is small, is in the cells %v", t.Name, cells)
	}
}

// probeRates needs three nodes, each with rates of 4 MiB a second.
func (r *Run) probeRates() {
	const items, kib, mib, rate = 1000, 64, 1000 * 64 >> 10, 4
	t, m := r.newTable("bulk", false, 50000, 50000, "partitions", "1", "reshape", "off"), r.nodes[0]
	written := func() (bytes int) {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", m.process.Pid))
		must(err)
		_, rest, _ := strings.Cut(string(text), "\nwrite_bytes:")
		fmt.Sscan(rest, &bytes)
		return bytes
	}
	before, random := written(), rand.NewChaCha8([32]byte{})
	for range 2 {
		r.putMany(t, items, func(i int) object {
			value := make([]byte, kib<<10)
			random.Read(value)
			return object{"pk": str(fmt.Sprint("k", i)), "value": object{"B": value}}
		})
	}
	r.rest(3 * time.Second)
	factor := float64(written()-before) / (2 * mib << 20)
	r.say("%s wrote %.1f bytes for each", m.Name, factor)
	r.judge(99, factor <= unless(r, 5.0, 0.5), "%s wrote %.1f bytes for each that it stored", m.Name, factor)
	began := r.now()
	r.kill(unless(r, 0, 5*time.Second), m)
	r.judge(99, r.now()-began < 5*time.Second, "%s took %v to restart", m.Name, r.now()-began)
	r.awaitHealthy()

	keeps := func(what string, senders int, work func()) {
		began := r.now()
		work()
		speed := mib / (r.now() - began).Seconds()
		r.say("%s went at %.1f MiB a second", what, speed)
		r.judge(98, speed <= unless(r, 1.25, 0.01)*float64(rate*senders), "%s went at %.1f MiB a second", what, speed)
	}
	leaders := map[string]bool{}
	for _, p := range r.partitions(t.Name) {
		leaders[p.Leader] = true
	}
	keeps("a backup", len(leaders), func() { r.backUp(t.Name) })
	keeps("a refill", min(2, len(leaders)), func() { r.spoil("empty", m) })
}

// probeNeighbours compares a quiet table's p99 in turns of calm and of another table's flood.
func (r *Run) probeNeighbours() {
	r.newTable("quiet", false, 1000, 1000)
	f := r.flood(r.table("noisy", false, 500, 500), &Flood{Rate: 2500, Kinds: []Kind{Add, Get}})
	var mu sync.Mutex
	took := map[bool][]Time{}
	r.offer("quiet", 200, 100, func(random *rand.Rand) func() {
		key, flooded := fmt.Sprint("k", random.IntN(10000)), len(*f.keys.Load()) > 0
		return func() {
			a := r.call(r.anyRouter(), "GetItem", object{"TableName": "quiet", "Key": keyOf(key), "ConsistentRead": true})
			mu.Lock()
			defer mu.Unlock()
			took[flooded] = append(took[flooded], a.End-a.Start)
		}
	})
	for turn := range 8 {
		f.aim([][]string{nil, {"cup"}}[turn%2])
		r.rest(3 * time.Second)
	}
	r.atEnd = append(r.atEnd, func() {
		p99 := func(times []Time) Time { slices.Sort(times); return times[len(times)*99/100] }
		calm, flooded := p99(took[false]), p99(took[true])
		r.judge(120, flooded <= calm*unless[Time](r, 12, 1)/10, "a quiet table's p99 is %v in calm, and %v beside another's flood", calm, flooded)
	})
}

func init() {
	const spoiled = "; control: each probe is spoiled, and must fail"
	scenarios = append(scenarios,
		&Scenario{Name: "doors", About: "players are served beside idle and slow connections, the examples, and a rotation of certificates" + spoiled, Nodes: 3, Network: true,
			Shows: map[int][]int{52: service, 53: {12, 36, 39}},
			Play: func(r *Run) {
				r.players(r.table("players", false, 500, 500), 50)
				r.probeFirstRelease()
				r.probeTools()
				r.probeRudeClients("players")
				r.probeCertificates()
			}},
		&Scenario{Name: "slow-node", About: "one node's link turns narrower than its load" + spoiled, Network: true, Grace: "10m", Play: (*Run).probeSlowNode},
		&Scenario{Name: "cells", About: "96 idle nodes" + spoiled, Nodes: 96, Grace: "10m", NodeFlags: []string{"--shards", "1"}, Play: (*Run).probeCells},
		&Scenario{Name: "rates", About: "what a node writes, its restart, and the rates of a backup and a refill" + spoiled, Nodes: 3, Ceiling: 100000, Grace: "10m",
			NodeFlags: []string{"--snapshot-rate", "4", "--backup-rate", "4"}, Play: (*Run).probeRates},
		&Scenario{Name: "neighbours", About: "a quiet table's p99 beside another's flood" + spoiled, Play: (*Run).probeNeighbours},
	)
}
