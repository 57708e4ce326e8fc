// Package peer is what the experiments that benchmark other stores have in common. It imports none of their code.
package peer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/bench"
)

const (
	// Members is the size of a peer's cluster.
	Members = 3
	// Timeout is the same as Heatsink's driver has.
	Timeout = 7 * time.Second
)

// Main runs one of the commands, which embed bench.Commands, against the subject.
func Main(name string, commands any, subject bench.Subject) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(commands,
		kong.Description("Heatsink's peak and tournament benchmarks, against "+name+"."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Bind(subject),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}

// A Cluster is the members' processes and ports.
type Cluster struct {
	ports     []*cluster.Ports
	processes []*process.Process
}

// Start claims every member's ports, and then runs each one's command. Stop must follow, even if it fails.
func (c *Cluster) Start(cpus []int, command func(member int) *exec.Cmd) (started []cluster.Process, _ error) {
	for range Members {
		ports, err := cluster.ClaimPorts()
		if err != nil {
			return nil, err
		}
		c.ports = append(c.ports, ports)
	}
	for i := range Members {
		p, err := process.Start(command(i), cpus)
		if err != nil {
			return nil, err
		}
		c.processes, started = append(c.processes, p), append(started, cluster.Process{Role: cluster.Node, Pid: p.Pid()})
	}
	return started, nil
}

// Addresses returns the i-th address of each member.
func (c *Cluster) Addresses(i int) (addresses []string) {
	for _, ports := range c.ports {
		addresses = append(addresses, ports.Address(i))
	}
	return addresses
}

// Stop kills the members, and says if any had crashed.
func (c *Cluster) Stop() (err error) {
	for _, p := range c.processes {
		if !p.Running() {
			err = errors.Join(err, fmt.Errorf("a member had exited: %v", p.Wait()))
		}
		p.Kill()
	}
	for _, ports := range c.ports {
		ports.Release()
	}
	return err
}

// OnePartition is half of the bench.Catalog of a store that doesn't partition, and in which every key is therefore a bystander.
type OnePartition struct{}

// Partitions returns the one.
func (OnePartition) Partitions(context.Context, string) ([]client.Partition, error) {
	return []client.Partition{{ID: "all", LastHash: ^client.Hash(0), Healthy: true}}, nil
}

// Hashes gives every key the same.
func (OnePartition) Hashes(_ context.Context, _ string, keys []string) ([]client.Hash, error) {
	return make([]client.Hash, len(keys)), nil
}
