package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/rpc/wire"
)

// TrustDisks ends the wait for a process that is down.
type TrustDisks struct {
	Yes       bool     `help:"Accept the risk to the tables that it names without this flag." env:"-"`
	AcceptOld []string `help:"With --yes: go on with this process's disk though it is known to be an old copy, and lose what it lacks." env:"-" placeholder:"ADDRESS"`
	Direct    `embed:""`
}

// Help is shown by --help.
func (*TrustDisks) Help() string {
	return `Without --yes it only names the tables at risk. With it, it tells every running node and control process that its disk is not an old copy, so that none waits for a peer that is down. It needs neither control nor a router, and fails if it may have missed a process. A process that knows its disk to be old goes on waiting, but after a reboot none can tell. So if one was started on an old copy, stop that one first, and don't start it until this has ended: otherwise acknowledged writes can be lost. If the peer can be started again, do that instead.`
}

// Run runs the command.
func (c *TrustDisks) Run(ctx context.Context, cli *kong.Context) error {
	if err := c.load(); err != nil {
		return err
	}
	if !c.Yes {
		return c.assess(ctx, cli.Stdout)
	}
	return trustAll(ctx, cli.Stdout, c.Addresses, func(address string) (*wire.DiskTrusted, error) {
		return callDirect(ctx, &c.Direct, address, wire.OperatorClient.TrustDisk, &wire.Trust{EvenIfOld: slices.Contains(c.AcceptOld, address)})
	})
}

// assess says what is at risk, and always fails.
func (c *TrustDisks) assess(ctx context.Context, out io.Writer) error {
	s, err := searchAll(ctx, out, c.Addresses, withControl(c.assessor(ctx)))
	if err != nil {
		return err
	}
	var tables []string
	for _, address := range s.those(waits) {
		fmt.Fprintf(out, "%s is waiting.\n", address)
		tables = append(tables, s.told[address].TablesAtRisk...)
	}
	fmt.Fprintln(out, tablesAtRisk(tables))
	if s.anyAnswer((*wire.DiskTrusted).GetCatalogAtRisk) {
		fmt.Fprintln(out, "At risk in control's catalog: the latest changes to tables and access keys.")
	}
	return errors.Join(
		errors.New("nothing was done. If a waiting process is on an old copy of its disk, going on loses acknowledged writes. To accept that, add --yes"),
		checkNoneOld(s), s.checkComplete())
}

// withControl has a search miss a control process as it would a node. The other commands need only nodes, or only the elected process.
func withControl(ask asker) asker {
	return func(address string) (*wire.DiskTrusted, error) {
		answer, err := ask(address)
		if err == nil {
			answer.Running = append(answer.Running, answer.RunningControls...)
		}
		return answer, err
	}
}

func waits(a *wire.DiskTrusted) bool { return a.WasWaiting || a.CatalogAtRisk }

func tablesAtRisk(names []string) string {
	return "Tables at risk now: " + cmp.Or(strings.Join(distinct(names), ", "), "none")
}

// trustAll tells all the processes that it can find, and then fails if it may have missed one.
func trustAll(ctx context.Context, out io.Writer, first []string, tell asker) error {
	s, err := (&search{out: out, awaited: mayBeStarting}).run(ctx, first, withControl(tell))
	if err != nil {
		return err
	}
	trusting := s.those(func(a *wire.DiskTrusted) bool { return !a.Old })
	for _, address := range trusting {
		switch answer := s.told[address]; {
		case answer.SealsLapseMs > 0:
			fmt.Fprintf(out, "%s left seals with a node that doesn't answer. Those replicas go on once it does, or when the seals lapse in %v.\n",
				address, (time.Duration(answer.SealsLapseMs) * time.Millisecond).Round(time.Second))
		case answer.WasWaiting:
			fmt.Fprintf(out, "%s was waiting, and goes on.\n", address)
		}
	}
	fmt.Fprintf(out, "%d processes trust their disks.\n", len(trusting))
	return errors.Join(checkNoneOld(s), s.checkComplete())
}

// mayBeStarting returns the silent processes without which the command may end no wait. One that is still opening its
// store refuses connections like one that is down, and would then wait for a word that has come and gone.
// A lone silent one isn't among them: all its peers are there for it to ask.
func mayBeStarting(s *search) (all []string) {
	if len(s.told) == 0 {
		return slices.DeleteFunc(slices.Clone(s.known), func(address string) bool { return !strings.Contains(s.failed[address].Error(), "connection refused") })
	}
	var controls []string
	for _, answer := range s.told {
		controls = append(controls, answer.Controls...)
	}
	for _, control := range []bool{false, true} {
		alike := slices.DeleteFunc(slices.Clone(s.known), func(address string) bool { return slices.Contains(controls, address) != control })
		// A node that has its mark waits for nobody, though its peer may. Control is often down altogether, and isn't needed.
		waiting := !control || slices.ContainsFunc(alike, func(address string) bool { return s.told[address] != nil && waits(s.told[address]) })
		if silent := slices.DeleteFunc(alike, func(address string) bool { return !s.silent(address) }); waiting && len(silent) > 1 {
			all = append(all, silent...)
		}
	}
	return all
}

// checkNoneOld fails if a process waits that takes no word for its disk.
func checkNoneOld(s *search) error {
	var all []error
	for _, address := range s.those(func(a *wire.DiskTrusted) bool { return a.Old && waits(a) }) {
		all = append(all, fmt.Errorf("%s is on an old copy of its disk, and goes on waiting. Bring back the peer that it waits for. "+
			"If that one is gone for good, add --accept-old %[1]s, and lose the latest writes to %s",
			address, cmp.Or(strings.Join(distinct(s.told[address].TablesAtRisk), ", "), "the catalog")))
	}
	return errors.Join(all...)
}
