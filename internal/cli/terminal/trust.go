package terminal

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// trustTimeout is for one process, which has to sync its disk.
const trustTimeout = 5 * time.Second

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
	told := 0
	for known, done := slices.Clone(c.Addresses), 0; done < len(known); {
		round := known[done:]
		answers, failures := make([]*wire.DiskTrusted, len(round)), make([]error, len(round))
		var asking sync.WaitGroup
		for i, address := range round {
			asking.Go(func() { answers[i], failures[i] = trustDisk(ctx, address, keys.TLS(secrets.Control, secrets.Node)) })
		}
		asking.Wait()
		done = len(known)
		for i, answer := range answers {
			if failures[i] != nil {
				fmt.Fprintf(cli.Stdout, "%s didn't answer: %v\n", round[i], failures[i])
				continue
			}
			if told++; answer.WasWaiting {
				fmt.Fprintf(cli.Stdout, "%s was waiting, and goes on.\n", round[i])
			}
			for _, other := range answer.Others {
				if !slices.Contains(known, other) {
					known = append(known, other)
				}
			}
		}
	}
	if told == 0 {
		return errors.New("nothing was done. Name a node or control process that is running, and give its cluster's --secrets")
	}
	fmt.Fprintf(cli.Stdout, "%d processes trust their disks.\n", told)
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
