package terminal

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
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
	// Control knows the nodes best, and may itself have been waiting. It gets shortPatience in which to elect a process. The command
	// waits for longPatience before it fails, since an election beside a process that hangs takes over 5 s.
	shortPatience, longPatience = 5 * time.Second, 30 * time.Second
	askAgainAfter               = 250 * time.Millisecond
)

// TrustDisks ends the wait for a process that is down. It talks to the processes themselves,
// since control may be among those that wait, and a router that has restarted then serves nobody.
type TrustDisks struct {
	Secrets   string   `help:"The folder that \"heatsink init\" wrote, or the operator's part of it." required:"" placeholder:"DIR"`
	Addresses []string `arg:"" name:"address" help:"A node or control process that is running. The others are found through it."`
}

// Help is shown by --help.
func (*TrustDisks) Help() string {
	return `Tells every running node and control process that its disk is not an old copy, so that none waits for a peer that is down. It needs neither control nor a router, and fails if it may have missed a node. If one of them was started on an old copy, stop that one first, and don't start it until this has ended: otherwise acknowledged writes can be lost. If that peer may be running, and is only cut off, you also vouch that for 30 minutes you will put back no copy of a disk that was made during a planned reboot. If the peer can be started again, do that instead.`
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

// trustAll asks the given processes, and then all that their answers name. It tells all that it can find, and then fails if it may have missed one.
func trustAll(ctx context.Context, out io.Writer, round []string, ask func(address string) (*wire.DiskTrusted, error)) error {
	s := &search{out: out, known: slices.Clone(round), told: map[string]*wire.DiskTrusted{}, failed: map[string]bool{}}
	var waitingSince time.Time
	for len(round) > 0 {
		began, asked := time.Now(), len(s.known)
		s.askAll(round, ask)
		round = slices.Clone(s.known[asked:])
		again := s.worthAskingAgain()
		if len(again) > 0 && waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		if len(again) > 0 && began.Sub(waitingSince) < s.patience() && wait.For(ctx, askAgainAfter) {
			round = append(round, again...)
		}
	}
	if len(s.told) == 0 {
		return errors.New("nothing was done. Name a node or control process that is running, and give its cluster's --secrets")
	}
	fmt.Fprintf(out, "%d processes trust their disks.\n", len(s.told))
	return s.checkComplete()
}

// A search is what trustAll has learned.
type search struct {
	out    io.Writer
	known  []string                     // in the order of their discovery
	told   map[string]*wire.DiskTrusted // the latest answer of each
	failed map[string]bool
}

func (s *search) askAll(round []string, ask func(address string) (*wire.DiskTrusted, error)) {
	answers, failures := make([]*wire.DiskTrusted, len(round)), make([]error, len(round))
	var asking sync.WaitGroup
	for i, address := range round {
		asking.Go(func() { answers[i], failures[i] = ask(address) })
	}
	asking.Wait()
	for i, address := range round {
		if failures[i] != nil {
			if !s.failed[address] {
				fmt.Fprintf(s.out, "%s didn't answer: %v\n", address, failures[i])
			}
			s.failed[address] = true
			continue
		}
		if answers[i].WasWaiting && s.told[address] == nil {
			fmt.Fprintf(s.out, "%s was waiting, and goes on.\n", address)
		}
		s.told[address] = answers[i]
		for _, other := range answers[i].Others {
			if !slices.Contains(s.known, other) {
				s.known = append(s.known, other)
			}
		}
	}
}

// missed returns the nodes that haven't answered though others hear from them, and those others.
func (s *search) missed() (nodes, witnesses []string) {
	for address, answer := range s.told {
		for _, running := range answer.Running {
			if s.failed[running] && s.told[running] == nil {
				nodes, witnesses = append(nodes, running), append(witnesses, address)
			}
		}
	}
	return distinct(nodes), distinct(witnesses)
}

func distinct(addresses []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// worthAskingAgain returns those whose answers may soon be better. A node that has just died is taken for running for a few seconds.
func (s *search) worthAskingAgain() []string {
	again := slices.Concat(s.missed())
	for address, answer := range s.told {
		if answer.AskAgain && !s.electedAnswered() {
			again = append(again, address)
			again = append(again, answer.Others...) // control's other processes, one of which may only be starting
		}
	}
	return distinct(again)
}

func (s *search) anyAnswer(is func(*wire.DiskTrusted) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.told)), is)
}

func (s *search) electedAnswered() bool { return s.anyAnswer((*wire.DiskTrusted).GetElected) }

func (s *search) patience() time.Duration {
	if s.checkComplete() != nil {
		return longPatience
	}
	return shortPatience
}

// checkComplete fails if a running node may not have been told.
func (s *search) checkComplete() error {
	if missed, _ := s.missed(); len(missed) > 0 {
		return fmt.Errorf("these nodes are running, and didn't answer: %s. Run this again from where they can be reached", strings.Join(missed, ", "))
	}
	if !s.anyAnswer(func(a *wire.DiskTrusted) bool { return !a.AskAgain && !a.Partial }) {
		return errors.New("some nodes may not have been found: no control process is elected, and no node that answered has control's list of them. Name any that still wait")
	}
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
