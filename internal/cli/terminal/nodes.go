package terminal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/inspect"
)

// OnNode is what the commands that change a node share.
type OnNode struct {
	Node   string `arg:"" help:"Its address, as heatsink status shows it."`
	Access `embed:""`
}

type nodeAnswer struct{ Replicas uint32 }

func (c *OnNode) change(ctx context.Context, call string) (answer nodeAnswer, err error) {
	err = c.call(ctx, client.Operator+call, object{"Node": c.Node}, &answer)
	return answer, err
}

// Drain empties a node.
type Drain struct {
	Wait   bool `help:"Return only when it is empty."`
	OnNode `embed:""`
}

// Help is shown by --help.
func (*Drain) Help() string {
	return `The node serves on while its replicas move, and takes no new ones until it is undrained. A replica stays for as long as no other node can take it. A mere restart needs no drain.`
}

// Run runs the command.
func (c *Drain) Run(ctx context.Context) error {
	answer, err := c.change(ctx, "DrainNode")
	if err == nil && c.Wait {
		answer, err = nodeAnswer{}, c.awaitEmpty(ctx)
	} else if err == nil && answer.Replicas == 0 {
		var s inspect.Cluster
		if s, err = c.describeCluster(ctx); err == nil && s.InDoubt {
			return c.say(object{}, `Draining %s. Control can't yet account for every table and node, so it may not be empty. "heatsink status" says why.`, c.Node)
		}
	}
	switch {
	case err != nil:
		return err
	case answer.Replicas > 0:
		return c.say(answer, `Draining %s, which holds %d replicas. "heatsink status" shows it as drained once it is empty.`, c.Node, answer.Replicas)
	}
	return c.say(answer, `%s is empty. To retire it, stop it and run "heatsink remove %[1]s".`, c.Node)
}

func (c *Drain) awaitEmpty(ctx context.Context) error {
	const pollEvery, tellEvery = time.Second, 10
	for round := 1; ; round++ {
		s, err := c.describeCluster(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(s.Nodes, func(n inspect.Node) bool { return n.Address == c.Node })
		switch {
		case s.InDoubt: // its counts prove nothing
			if round%tellEvery == 0 {
				fmt.Fprintln(os.Stderr, `Control can't yet account for every table and node. "heatsink status" says why.`)
			}
		case i < 0 || s.Nodes[i].State == "up":
			return fmt.Errorf("%s is no longer being drained: it has been undrained or removed, or control has lost its catalog", c.Node)
		case s.Nodes[i].State == "drained":
			return nil
		case round%tellEvery != 0:
		case s.Moves == 0:
			fmt.Fprintf(os.Stderr, "%d replicas left, and none is moving. Is another node up that could take them?\n", s.Nodes[i].Replicas)
		default:
			fmt.Fprintf(os.Stderr, "%d replicas left\n", s.Nodes[i].Replicas)
		}
		if err := sleep(ctx, pollEvery); err != nil {
			return fmt.Errorf("%w; the drain goes on", err)
		}
	}
}

// Undrain ends a drain.
type Undrain struct {
	OnNode `embed:""`
}

// Run runs the command.
func (c *Undrain) Run(ctx context.Context) error {
	answer, err := c.change(ctx, "UndrainNode")
	if err != nil {
		return err
	}
	return c.say(answer, "%s may hold replicas again.", c.Node)
}

// Remove forgets a node.
type Remove struct {
	OnNode `embed:""`
}

// Run runs the command.
func (c *Remove) Run(ctx context.Context) error {
	answer, err := c.change(ctx, "RemoveNode")
	if err != nil {
		return err
	}
	return c.say(answer, "Removed %s.", c.Node)
}

// DeclareLost stops the wait for a dead node.
type DeclareLost struct {
	Yes    bool `help:"Accept the risk to the tables that it names without this flag." env:"-"`
	OnNode `embed:""`
}

const lostWarning = `Replicas that wait for word from the node go on without it, and its own are rebuilt at once. If one of those that wait is on an old copy of its disk, and a reboot has hidden that, acknowledged writes can be lost. If the node can be started again, do that instead.`

// Help is shown by --help.
func (*DeclareLost) Help() string { return lostWarning }

// Run runs the command.
func (c *DeclareLost) Run(ctx context.Context) error {
	if !c.Yes {
		var risk struct{ TablesAtRisk []string }
		if err := c.call(ctx, client.Operator+"AssessNodeLoss", object{"Node": c.Node}, &risk); err != nil {
			return fmt.Errorf("nothing was done, and the tables at risk could not be listed: %w\n%s\nTo go ahead, add --yes", err, lostWarning)
		}
		return errors.New("nothing was done. " + lostWarning + "\n" + tablesAtRisk(risk.TablesAtRisk) + "\nTo go ahead, add --yes")
	}
	answer, err := c.change(ctx, "DeclareNodeLost")
	if err != nil {
		return err
	}
	return c.say(answer, `%s is lost. Once its %d replicas have been rebuilt, run "heatsink remove %[1]s".`, c.Node, answer.Replicas)
}
