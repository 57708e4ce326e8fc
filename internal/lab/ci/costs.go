package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const costsFile = ".ci/costs"

const costsHeading = `# What each job of .ci/run needs: its cores, its seconds, and how many cores it kept busy on average.
# A job needs no line here: without one it gets plenty of cores. ".ci/run --record" adds lines and updates the times.
# It leaves a line's cores alone, so change them by hand, or delete the line to have them measured again.
`

// On one core, a node has one shard and one thread, which is not how it ships. A test that floods would take any number.
const fewestCores, mostCores = 2, 12

// headroom is the cores that a test gets for each that it kept busy. Its load comes in bursts, and a virtual core runs at
// half its speed while its neighbours are busy. With 1.6, the tortures sometimes filled their cores and failed.
const headroom = 2.4

type cost struct {
	cores int
	takes time.Duration
	busy  float64
}

// costs holds the measured ones, by the job's name.
type costs map[string]cost

func parseCosts(text string) (costs, error) {
	all := costs{}
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var c cost
		var name string
		if _, err := fmt.Sscan(line, &c.cores, &c.takes, &c.busy, &name); err != nil || c.cores < 1 {
			return nil, fmt.Errorf("%s has a bad line: %q", costsFile, line)
		}
		c.takes *= time.Second
		all[name] = c
	}
	return all, nil
}

func (all costs) String() string {
	var text strings.Builder
	text.WriteString(costsHeading)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		c := all[name]
		fmt.Fprintf(&text, "%d %4.0f %4.1f %s\n", c.cores, max(1, c.takes.Seconds()), c.busy, name)
	}
	return text.String()
}

func (all costs) of(j *job) cost {
	if c, ok := all[j.name]; ok {
		return c
	}
	return j.part.guess
}

// learn records a job that passed. It chooses the cores only of a new one.
func (all costs) learn(r result) {
	c, ok := all[r.name]
	if !ok {
		c.cores = min(max(2*int(math.Ceil(headroom*r.busy/2)), fewestCores), mostCores)
	}
	all[r.name] = cost{c.cores, r.took, r.busy}
}

// keepOnly forgets the tests that are gone.
func (all costs) keepOnly(jobs []*job) {
	maps.DeleteFunc(all, func(name string, _ cost) bool {
		return !slices.ContainsFunc(jobs, func(j *job) bool { return j.name == name })
	})
}
