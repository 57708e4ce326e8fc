package terminal

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// trustTimeout is for one process, which has to sync its disk.
	trustTimeout = 5 * time.Second
	// Only an elected control process knows every node, and control may itself have been waiting. It has so many gaps in which to elect one.
	electionAsks, electionGap = 20, 250 * time.Millisecond
)

// TrustDisks ends the wait for a process that is down. It talks to the processes themselves,
// since control may be among those that wait, and a router that has restarted then serves nobody.
type TrustDisks struct {
	Secrets   string   `help:"The folder that \"heatsink init\" wrote, or the operator's part of it." required:"" placeholder:"DIR"`
	Addresses []string `arg:"" name:"address" help:"A node or control process that is running. The others are found through it."`
}

// Help is shown by --help.
func (*TrustDisks) Help() string {
	return `Tells every running node and control process that its disk is not an old copy, so that none waits for a peer that is down. It needs neither control nor a router. If one of them was started on an old copy, stop that one first: otherwise acknowledged writes can be lost. If the peer can be started again, do that instead.`
}

// Run runs the command.
func (c *TrustDisks) Run(ctx context.Context, cli *kong.Context) error {
	keys, err := secrets.Load(c.Secrets, secrets.Operator)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s lacks the operator's certificate. Run this where the whole folder that \"heatsink init\" wrote is kept, and name that as --secrets", c.Secrets)
	} else if err != nil {
		return err
	}
	config := keys.TLS(secrets.Control, secrets.Node)
	return trustAll(ctx, cli.Stdout, c.Addresses, func(address string) (*wire.DiskTrusted, error) { return trustDisk(ctx, address, config) })
}

// trustAll asks the given processes, and then all that their answers name.
func trustAll(ctx context.Context, out io.Writer, round []string, ask func(address string) (*wire.DiskTrusted, error)) error {
	known, told := slices.Clone(round), map[string]bool{}
	for patience := electionAsks; len(round) > 0; {
		answers, failures := make([]*wire.DiskTrusted, len(round)), make([]error, len(round))
		var asking sync.WaitGroup
		for i, address := range round {
			asking.Go(func() { answers[i], failures[i] = ask(address) })
		}
		asking.Wait()
		var again []string
		asked := len(known)
		for i, address := range round {
			if failures[i] != nil {
				fmt.Fprintf(out, "%s didn't answer: %v\n", address, failures[i])
				continue
			}
			if answers[i].WasWaiting && !told[address] {
				fmt.Fprintf(out, "%s was waiting, and goes on.\n", address)
			}
			told[address] = true
			if answers[i].AskAgain {
				again = append(again, address)
			}
			for _, other := range answers[i].Others {
				if !slices.Contains(known, other) {
					known = append(known, other)
				}
			}
		}
		round = slices.Clone(known[asked:])
		if len(again) > 0 && patience > 0 && wait.For(ctx, electionGap) {
			round, patience = append(round, again...), patience-1
		} else if len(again) > 0 {
			fmt.Fprintln(out, "No control process is elected, so some nodes may not have been found. Name any that still wait.")
		}
	}
	if len(told) == 0 {
		return errors.New("nothing was done. Name a node or control process that is running, and give its cluster's --secrets")
	}
	fmt.Fprintf(out, "%d processes trust their disks.\n", len(told))
	return nil
}

func trustDisk(ctx context.Context, address string, config *tls.Config) (*wire.DiskTrusted, error) {
	conn, err := link.Dial(address, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, trustTimeout)
	defer cancel()
	return wire.NewOperatorClient(conn).TrustDisk(ctx, &wire.Empty{})
}
