// Package terminal holds the operator's commands. All but those of direct.go and found.go make a few signed calls to a
// router, and print the answer as a table or as JSON.
package terminal

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// Commands are embedded in the command line. Their Run methods need a context bound in kong.
type Commands struct {
	Status      Status      `cmd:"" help:"Show what is hurting now, and the health of every member."`
	History     History     `cmd:"" help:"Show who was refused, which keys were hot and what was done, up to a day ago."`
	Usage       Usage       `cmd:"" help:"Show the units that tables have consumed and been refused, their peaks and their sizes, up to 35 days ago."`
	Tables      Tables      `cmd:"" help:"List tables, by name or by load."`
	Partitions  Partitions  `cmd:"" help:"Show a table's partitions."`
	HotKeys     HotKeys     `cmd:"" help:"Show a table's hottest keys, and how their neighbours fare."`
	Splits      Splits      `cmd:"" help:"Show when a table's partitions split or merged, and why."`
	Locate      Locate      `cmd:"" help:"Show where keys live."`
	Prepare     Prepare     `cmd:"" help:"Announce an event's keys, so that others are spared from its first moment. Or show or cancel that."`
	Split       Split       `cmd:"" help:"Split a partition."`
	Merge       Merge       `cmd:"" help:"Merge a partition into the one before it."`
	Move        Move        `cmd:"" help:"Move one replica of a partition to another node."`
	RebuildMap  RebuildMap  `cmd:"" help:"Replace the catalog's map of a table with what its nodes say."`
	TrustClocks TrustClocks `cmd:"" help:"Vouch for the date, so that items no longer expire late after every machine has rebooted."`
	Drain       Drain       `cmd:"" help:"Move everything off a node."`
	Undrain     Undrain     `cmd:"" help:"Let a drained node hold replicas again."`
	Remove      Remove      `cmd:"" help:"Forget a node that is empty and stopped, or a router that has died."`
	DeclareLost DeclareLost `cmd:"" help:"Declare that a node's disk will never return."`
	TrustDisks  TrustDisks  `cmd:"" help:"Vouch that no disk is an old copy, so that nothing waits for a process that is down."`
	Salvage     Salvage     `cmd:"" help:"Rebuild partitions that have lost two disks from the third."`
	SettleLocks SettleLocks `cmd:"" help:"List or decide the transactions whose outcome was lost with a partition."`
	Compare     Compare     `cmd:"" help:"Compare the replicas of every partition now."`
	Disputes    Disputes    `cmd:"" help:"Save the items whose replicas differed, and choose a copy of each."`
	Upgrade     Upgrade     `cmd:"" help:"Show which release each process runs, and finish an upgrade."`
	Keys        Keys        `cmd:"" help:"Create, list and revoke access keys."`
	Backups     Backups     `cmd:"" help:"List backups and restorable times, and what holds up one that is being made or restored."`
	BackupAll   BackupAll   `cmd:"" help:"Back up every table, as one backup set."`
	RestoreAll  RestoreAll  `cmd:"" help:"Restore every table to one second, or from a backup set, with its settings, tags and indexes."`
	BackupSets  BackupSets  `cmd:"" help:"List backup sets, or delete one."`
	Import      Import      `cmd:"" help:"Load a DynamoDB export into a table, or copy tables from a running service."`
	Promote     Promote     `cmd:"" help:"Open the tables of a standby whose source is lost."`
}

const (
	// callTimeout outlasts a router's own wait for control, so that its reason is what is shown.
	callTimeout = 18 * time.Second
	// defaultEndpoint is the first router of heatsink dev.
	defaultEndpoint = "127.0.0.1:8000"
)

// Access is the flags of every command. There is none for a secret: other users can read a command line.
type Access struct {
	Cluster       string   `group:"Which cluster" help:"The cluster.json that heatsink dev wrote. It names the routers and a key." type:"path" placeholder:"FILE"`
	Endpoints     []string `group:"Which cluster" help:"Routers, as HOST:PORT or https://HOST:PORT (default: 127.0.0.1:8000)." placeholder:"ADDRESS"`
	AccessKey     string   `group:"Which cluster" help:"ID of the key to sign with (default: $$AWS_ACCESS_KEY_ID)." placeholder:"ID"`
	SecretKeyFile string   `group:"Which cluster" help:"A file that holds its secret (default: $$HEATSINK_SECRET_KEY, then $$AWS_SECRET_ACCESS_KEY)." type:"path" placeholder:"FILE"`
	JSON          bool     `help:"Print JSON."`

	endpoints []string
	client    *client.Client
	out       io.Writer
}

// AfterApply readies a command to run. Flags and HEATSINK_ variables win over --cluster, and that over AWS's variables.
func (a *Access) AfterApply(cli *kong.Context) error {
	known := cluster.Manifest{AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if a.Cluster != "" {
		var err error
		if known, err = cluster.ReadManifest(a.Cluster); err != nil {
			return fmt.Errorf("--cluster: %w; heatsink dev writes it once it serves, and removes it when it stops", err)
		}
	}
	secret, err := readSecret(a.SecretKeyFile, cmp.Or(os.Getenv("HEATSINK_SECRET_KEY"), known.SecretKey))
	if err != nil {
		return fmt.Errorf("--secret-key-file: %w", err)
	}
	id := cmp.Or(a.AccessKey, known.AccessKey)
	if id == "" || secret == "" {
		return errors.New("no access key: set HEATSINK_ACCESS_KEY and HEATSINK_SECRET_KEY, or for heatsink dev give --cluster DIR/cluster.json")
	}
	for _, a.endpoints = range [][]string{a.Endpoints, known.Endpoints(), {defaultEndpoint}} {
		if len(a.endpoints) > 0 {
			break
		}
	}
	a.client, a.out = client.New(a.endpoints, id, secret), cli.Stdout
	return nil
}

func readSecret(file, otherwise string) (string, error) {
	if file == "" {
		return otherwise, nil
	}
	text, err := os.ReadFile(file)
	return strings.TrimSpace(string(text)), err
}

// call tries each router in turn, so the call must be safe to repeat.
func (a *Access) call(ctx context.Context, target string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.advise(a.client.Call(ctx, target, in, out))
}

const needsControl = "Most commands need control: /readyz on a control process's --metrics address says what it waits for"

// advise adds to an error what to do about it.
func (a *Access) advise(err error) error {
	if late, ok := errors.AsType[*client.TimedOut](err); ok {
		err = late.Refusal
		if !strings.Contains(strings.ToLower(err.Error()), wire.StoreTrouble) {
			return fmt.Errorf("%v.\n%s", a.advise(err), needsControl)
		}
	} else if errors.Is(err, context.DeadlineExceeded) {
		return errors.New("no answer in time. " + needsControl)
	}
	e, ok := errors.AsType[*client.Error](err)
	if !ok {
		return err
	}
	var advice string
	switch {
	case e.Outcome == client.NoAnswer && strings.Contains(e.Message, "x509: "):
		advice = "Use the name that is in the router's certificate. If your own authority issued that, name its file in SSL_CERT_FILE"
	case e.Outcome == client.NoAnswer, e.Outcome == client.Wrong:
		advice = fmt.Sprintf("Is a router listening at %s? Name one with --endpoints, after https:// if it serves TLS, or give --cluster", strings.Join(a.endpoints, " or "))
	case e.Type == "UnrecognizedClientException", e.Type == "InvalidSignatureException":
		advice = "Check that the key and its secret are this cluster's; --help says where they are taken from"
	case e.Type == "AccessDeniedException":
		advice = `Use another key; an administrator makes one with "heatsink keys create"`
	case e.Type == "ResourceNotFoundException":
		advice = `"heatsink tables", "heatsink status" and "heatsink keys list" show what there is`
	default:
		return errors.New(e.Message)
	}
	return fmt.Errorf("%s.\n%s", strings.TrimSuffix(e.Message, "."), advice)
}

// show prints the answer as JSON if that was asked for, and otherwise as text does.
func (a *Access) show(answer any, text func(*page)) error {
	if a.JSON {
		encoder := json.NewEncoder(a.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(answer)
	}
	p := newPage(a.out)
	text(p)
	return p.Flush()
}

// say is show for an answer that takes one sentence.
func (a *Access) say(answer any, format string, args ...any) error {
	return a.show(answer, func(p *page) { p.line(format, args...) })
}

type object = map[string]any

func sleep(ctx context.Context, d time.Duration) error {
	if !wait.For(ctx, d) {
		return errors.New("interrupted")
	}
	return nil
}
