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

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

const (
	// directTimeout is for one process, which may have to sync its disk.
	directTimeout = 5 * time.Second
	// Control knows the nodes best, and may itself have been waiting. It gets shortPatience in which to elect a process. The command
	// waits for longPatience before it fails, since an election beside a process that hangs takes over 5 s.
	shortPatience, longPatience = 5 * time.Second, 30 * time.Second
	askAgainAfter               = 250 * time.Millisecond
)

// Direct is the flags of the commands that talk to the processes themselves, with the operator's certificate.
// Control may be among those that wait, and a router that has restarted then serves nobody.
type Direct struct {
	Secrets   string   `help:"The folder that \"heatsink init\" wrote, or the operator's part of it." required:"" placeholder:"DIR"`
	Addresses []string `arg:"" name:"address" help:"A node or control process that is running. The others are found through it."`

	config *tls.Config
}

func (d *Direct) load() (err error) {
	d.config, err = operatorTLS(d.Secrets)
	return err
}

func operatorTLS(dir string) (*tls.Config, error) {
	keys, err := secrets.Load(dir, secrets.Operator)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s lacks the operator's certificate. Run this where the whole folder that \"heatsink init\" wrote is kept, and name that as --secrets", dir)
	} else if err != nil {
		return nil, err
	}
	return keys.TLS(secrets.Control, secrets.Node), nil
}

// callDirect makes one call, which is a method of wire.OperatorClient.
func callDirect[In, Out any](ctx context.Context, d *Direct, address string, call func(wire.OperatorClient, context.Context, *In, ...grpc.CallOption) (*Out, error), in *In) (*Out, error) {
	conn, err := link.Dial(address, d.config)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, directTimeout)
	defer cancel()
	return call(wire.NewOperatorClient(conn), ctx, in)
}

// survey finds the running processes, and changes nothing.
func (d *Direct) survey(ctx context.Context, out io.Writer) (*search, error) {
	return searchAll(ctx, out, d.Addresses, d.assessor(ctx))
}

// A roster has the addresses of all the cluster's nodes.
type roster struct{ running, down []string }

func (d *Direct) findNodes(ctx context.Context, out io.Writer) (roster, error) {
	if err := d.load(); err != nil {
		return roster{}, err
	}
	s, err := d.survey(ctx, out)
	if err != nil {
		return roster{}, err
	}
	notDown := func(address string) bool {
		return !s.silent(address) || s.anyAnswer(func(a *wire.DiskTrusted) bool { return slices.Contains(a.Controls, address) })
	}
	running := s.those(func(a *wire.DiskTrusted) bool { return !a.Elected && !a.AskAgain })
	return roster{running, slices.DeleteFunc(distinct(s.known), notDown)}, s.checkComplete()
}

// checkAllSeen comes before any word about the whole cluster. Two nodes can have all that is left of a partition, and the others then know nothing of it.
func (r roster) checkAllSeen() error {
	if len(r.down) < 2 {
		return nil
	}
	return fmt.Errorf(`any partition that only %s hold was left out. Bring those nodes back, or "heatsink remove" them, and run this again`, strings.Join(r.down, ", "))
}

// callEach makes the same call of each node, and returns the answers in their order.
func callEach[In, Out any](ctx context.Context, d *Direct, nodes []string, call func(wire.OperatorClient, context.Context, *In, ...grpc.CallOption) (*Out, error), in *In) ([]*Out, error) {
	answers := make([]*Out, len(nodes))
	var asking errgroup.Group
	for i, address := range nodes {
		asking.Go(func() (err error) {
			if answers[i], err = callDirect(ctx, d, address, call, in); err != nil {
				return fmt.Errorf("%s: %s", address, status.Convert(err).Message())
			}
			return nil
		})
	}
	return answers, asking.Wait()
}

type asker func(address string) (*wire.DiskTrusted, error)

func (d *Direct) assessor(ctx context.Context) asker {
	return func(address string) (*wire.DiskTrusted, error) {
		return callDirect(ctx, d, address, wire.OperatorClient.AssessDisk, &wire.Empty{})
	}
}

// searchAll asks the given processes, and then all that their answers name.
func searchAll(ctx context.Context, out io.Writer, round []string, ask asker) (*search, error) {
	return (&search{out: out}).run(ctx, round, ask)
}

func (s *search) run(ctx context.Context, round []string, ask asker) (*search, error) {
	s.known, s.told, s.failed = slices.Clone(round), map[string]*wire.DiskTrusted{}, map[string]error{}
	var waitingSince time.Time
	announced := false
	for len(round) > 0 {
		began, asked := time.Now(), len(s.known)
		s.askAll(round, ask)
		round = slices.Clone(s.known[asked:])
		again := s.worthAskingAgain()
		if len(again) > 0 && waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		if starting := s.starting(); len(starting) > 0 && !announced {
			fmt.Fprintf(s.out, "Waiting up to %v for any of these that is only starting: %s\n", longPatience, strings.Join(starting, ", "))
			announced = true
		}
		if len(again) > 0 && began.Sub(waitingSince) < s.patience() && wait.For(ctx, askAgainAfter) {
			round = append(round, again...)
		}
	}
	if len(s.told) == 0 {
		return nil, errors.New("nothing was done. Name a node or control process that is running this release, and give its cluster's --secrets")
	}
	return s, nil
}

// A search is what has been learned of the running processes.
type search struct {
	out    io.Writer
	known  []string                     // in the order of their discovery
	told   map[string]*wire.DiskTrusted // the latest answer of each
	failed map[string]error             // the latest failure of each

	// awaited, if set, returns silent processes that may only be starting, and are worth longPatience.
	awaited func(*search) []string
}

func (s *search) askAll(round []string, ask asker) {
	answers, failures := make([]*wire.DiskTrusted, len(round)), make([]error, len(round))
	var asking sync.WaitGroup
	for i, address := range round {
		asking.Go(func() { answers[i], failures[i] = ask(address) })
	}
	asking.Wait()
	for i, address := range round {
		if failures[i] != nil {
			if s.failed[address] == nil {
				fmt.Fprintf(s.out, "%s didn't answer: %s\n", address, status.Convert(failures[i]).Message())
			}
			s.failed[address] = failures[i]
			continue
		}
		answers[i].WasWaiting = answers[i].WasWaiting || s.told[address].GetWasWaiting()
		s.told[address] = answers[i]
		for _, other := range answers[i].Others {
			if !slices.Contains(s.known, other) {
				s.known = append(s.known, other)
			}
		}
	}
}

func (s *search) silent(address string) bool {
	return s.failed[address] != nil && s.told[address] == nil
}

// missed returns the nodes that haven't answered though others hear from them, and those others.
func (s *search) missed() (nodes, witnesses []string) {
	for address, answer := range s.told {
		for _, running := range answer.Running {
			if s.silent(running) {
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
	again := append(slices.Concat(s.missed()), s.starting()...)
	for address, answer := range s.told {
		if answer.AskAgain && !s.electedAnswered() {
			again = append(again, address)
			again = append(again, answer.Others...) // control's other processes, one of which may only be starting
		}
	}
	return distinct(again)
}

func (s *search) starting() []string {
	if s.awaited == nil {
		return nil
	}
	return s.awaited(s)
}

func (s *search) anyAnswer(is func(*wire.DiskTrusted) bool) bool {
	return len(s.those(is)) > 0
}

func (s *search) electedAnswered() bool { return s.anyAnswer((*wire.DiskTrusted).GetElected) }

func (s *search) patience() time.Duration {
	if s.checkComplete() != nil || len(s.starting()) > 0 {
		return longPatience
	}
	return shortPatience
}

// checkComplete fails if a running node may not have been reached.
func (s *search) checkComplete() error {
	if missed, _ := s.missed(); len(missed) > 0 {
		return fmt.Errorf("these processes are running, and didn't answer: %s. Run this again from where they can be reached", strings.Join(missed, ", "))
	}
	if !s.anyAnswer(func(a *wire.DiskTrusted) bool { return !a.AskAgain && !a.Partial }) {
		return errors.New("some nodes may not have been found: no control process is elected, and no node that answered has control's list of them. Name any that still wait")
	}
	return nil
}

// those returns the addresses of the processes with such an answer, in order.
func (s *search) those(is func(*wire.DiskTrusted) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.told)), func(address string) bool { return !is(s.told[address]) })
}
