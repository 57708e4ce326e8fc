// Command mongodb runs Heatsink's benchmarks against a MongoDB replica set of three, with the same generators,
// checks, pinning and reports. It is a module of its own, so that the store doesn't depend on MongoDB's driver.
//
//	go run . peak --mongod /path/to/mongod
//	go run . calls --mongod /path/to/mongod
//
// It asks for what Heatsink promises: a write is acknowledged once a majority has journaled it, and reads are
// linearizable. MongoDB otherwise runs as it ships, with neither TLS nor authentication, and without retryable writes.
// Heatsink pays for all three.
package main

import (
	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/peer"
)

func main() {
	var commands struct {
		bench.Commands `embed:""`
		Set            replicaSet `embed:""`
		Calls          callsCmd   `cmd:"" help:"Time reads, writes and transactions, one at a time."`
	}
	commands.Calls.set = &commands.Set
	peer.Main("MongoDB", &commands, bench.Subject{Start: commands.Set.start, Driver: drive})
}
