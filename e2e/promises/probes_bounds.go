package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// probeMemory compares each node's peak since its last start with what is allowed for the rig's cache of 64 MiB.
func (r *Run) probeMemory() {
	for _, m := range r.nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.process.Pid))
		must(err)
		var kib int
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		fmt.Sscan(peak, &kib)
		r.say("%s has taken up to %d MiB", m.Name, kib>>10)
		r.judge(100, kib>>10 <= unless(r, 2*64+2048, 1), "%s has taken %d MiB", m.Name, kib>>10)
	}
}

func (r *Run) probeIndexLag() {
	r.extras.Store("scores", object{"AttributeDefinitions": attributes("pk", "S", "n", "N"), "GlobalSecondaryIndexes": []object{index("board", "pk", "n", unless(r, 1000, 1))}})
	r.newTable("scores", false, 1000, 1000, "partitions", "9")
	var lags []time.Duration
	for i := range 11 {
		key := fmt.Sprint("secret-key-", i)
		a, _ := r.admin("UpdateItem", addOne("scores", key), nil)
		r.await(10*time.Second, func() bool {
			var reply struct{ Count int }
			r.admin("Query", object{"TableName": "scores", "IndexName": "board", "KeyConditionExpression": "pk = :k", "ExpressionAttributeValues": object{":k": str(key)}}, &reply)
			return reply.Count == 1
		})
		lags = append(lags, r.now()-a.End)
	}
	slices.Sort(lags)
	r.judge(79, lags[5] < 150*time.Millisecond, "an index that is polled every 50 ms lags by a median of %v", lags[5])
}

func (r *Run) probeDoors() {
	get := object{"TableName": "scores", "Key": keyOf("ann")}
	a := r.call(r.routers[0], "GetItem", get, "x-padding", noise[:unless(r, 17, 1)<<10])
	r.judge(113, a.Outcome != Done, "headers of 17 KiB were served")
	get["Padding"] = strings.Repeat(" ", unless(r, 17<<20, 1))
	r.judge(113, r.call(r.routers[0], "GetItem", get).Outcome != Done, "a body of 17 MiB was served")

	_, err := r.cli(20*time.Second, append([]string{"status", "--json"}, unless(r, []string{"--access-key", accessKey, "--access-key", accessKey}, nil)...)...)
	r.judge(115, err != nil, "a repeated flag was accepted")

	naming := regexp.MustCompile(`="[^"]*(secret-key|[0-9a-f]{16}|:7000` + unless(r, "", "|scores") + `)[^"]*"`)
	for _, m := range r.members() {
		response, err := http.Get("http://" + m.Metrics + "/metrics")
		must(err)
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		for line := range strings.Lines(string(text)) {
			r.judge(116, strings.Contains(line, "build_info") || !naming.MatchString(line), "%s has the metric %s", m.Name, line)
		}
	}
}

// probeFullNode needs small disks.
func (r *Run) probeFullNode() {
	full := r.leader(r.record.Tables["scores"])
	if !r.control {
		defer r.fillDisk(full)()
	}
	r.judge(102, r.await(10*time.Second, func() bool {
		partitions := r.partitions("scores")
		return partitions != nil && !slices.ContainsFunc(partitions, func(p Partition) bool { return p.Leader == full.Address })
	}), "%s is full, and still leads", full.Name)
}

func init() {
	scenarios = append(scenarios, &Scenario{Name: "bounds", Nodes: 3, SmallDisks: true,
		About: "short probes of an index's lag, a router's limits, flags, labels, a full node and memory; control: each is spoiled, and must fail",
		Play: func(r *Run) {
			r.probeIndexLag()
			r.probeDoors()
			r.probeFullNode()
			r.probeMemory()
		}})
}
