//go:build linux

// Command generator measures how much of a benchmark's latency can be the load
// generator's own, against a server that does nothing. It needs 12 cores.
// journal/measuring.md has its results.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
)

const phase = 4 * time.Second

func main() {
	switch {
	case len(os.Args) == 1:
		for range 3 {
			pace("time.Sleep", time.Sleep)
			pace("timerfd", timerfd())
		}
		flood()
	case os.Args[1] == "generate":
		check(load.Serve(context.Background(), os.Stdin, os.Stdout, load.Dynamo))
	default:
		check(fasthttp.ListenAndServe(os.Args[1], func(c *fasthttp.RequestCtx) { c.SetBodyString("{}") }))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func quantiles(all []time.Duration) string {
	slices.Sort(all)
	return fmt.Sprintf("p50 %6d µs, p99 %6d µs", all[len(all)/2].Microseconds(), all[len(all)*99/100].Microseconds())
}

// pace shows how late a loop wakes for 2,000 random arrivals a second.
func pace(name string, sleep func(time.Duration)) {
	var late []time.Duration
	for start, due := time.Now(), time.Duration(0); due < phase; due += time.Duration(rand.ExpFloat64() * float64(time.Second) / 2000) {
		if early := due - time.Since(start); early > 0 {
			sleep(early)
		}
		late = append(late, time.Since(start)-due)
	}
	fmt.Printf("%-12s late by %s\n", name, quantiles(late))
}

func timerfd() func(time.Duration) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	check(err)
	file := os.NewFile(uintptr(fd), "timer")
	return func(d time.Duration) {
		check(unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil))
		_, err := file.Read(make([]byte, 8))
		check(err)
	}
}

// flood sends 2,000 measured requests a second, and then adds 100,000 others.
// The flood comes from the measured stream's process or from another, on the same four cores in all.
func flood() {
	cpus := process.CPUs()
	ports, err := cluster.ClaimPorts()
	check(err)
	server, err := process.Start(exec.Command(os.Args[0], ports.Address(0)), cpus[:8])
	check(err)
	defer server.Kill()
	target := load.Target{Endpoints: []string{ports.Address(0)}}
	stream := func(rate load.Ramp) load.Stream { return load.Stream{Players: 1e6, Sizes: []int{256}, Rate: rate} }
	plan := load.Plan{Tables: []string{"t"}, Duration: 2*phase + time.Second, Streams: []load.Stream{
		stream(load.Level(2000)), stream(load.Ramp{{At: phase}, {At: phase + time.Second, Rate: 100_000}}),
	}}
	launch := func(cpus []int, streams ...int) *load.Child {
		job := load.Job{Plan: plan, Target: target, Start: time.Now().Add(time.Second), Number: 1, Streams: streams, Share: 1}
		child, err := load.Launch(exec.Command(os.Args[0], "generate"), cpus, job)
		check(err)
		return child
	}
	for range 3 {
		show("together", launch(cpus[8:12], 0, 1))
		show("apart", launch(cpus[8:9], 0), launch(cpus[9:12], 1))
	}
}

func show(name string, children ...*load.Child) {
	var calm, flooded []time.Duration
	for _, child := range children {
		record, err := child.Collect(context.Background(), new(load.Tally))
		check(err)
		for _, s := range record.Samples {
			if s.Stream == 0 && s.Due < phase {
				calm = append(calm, s.Latency())
			} else if s.Stream == 0 && s.Due > phase+time.Second {
				flooded = append(flooded, s.Latency())
			}
		}
	}
	fmt.Printf("%-12s calm %s; flooded %s\n", name, quantiles(calm), quantiles(flooded))
}
