// Command etcd runs Heatsink's benchmarks against a three-member etcd, with the
// same generators, checks, pinning and reports. It is a module of its own so
// that nobody who only runs the store has to build it.
//
//	go run . peak
//	go run . tournament
//
// etcd runs as it ships, with real syncs and linearizable reads, but with
// neither TLS nor authentication, both of which Heatsink pays for.
package main

import (
	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/peer"
)

func main() {
	var commands struct {
		bench.Commands `embed:""`
		Member         member `cmd:"" hidden:""`
	}
	peer.Main("etcd", &commands, bench.Subject{Start: start, Driver: drive})
}
