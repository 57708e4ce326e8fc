// Package dev runs a whole cluster on one machine, for trying Heatsink and for developing against it.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/cli/cluster"
)

// startTimeout is far above the usual two seconds, for a large folder on a busy machine.
const startTimeout = 2 * time.Minute

// The size of a new cluster. One that resumes keeps its own, unless a flag says otherwise.
const defaultNodes, defaultRouters, defaultControls = 6, 2, 3

// Config holds the flags of heatsink dev.
type Config struct {
	Dir        string        `help:"Keep data and logs here, and resume from it. By default a temporary folder, removed at exit." type:"path" placeholder:"DIR"`
	Nodes      int           `help:"Storage nodes, spread over three zones (default: 6, or as --dir had)." placeholder:"N"`
	Routers    int           `help:"Routers (default: 2, or as --dir had)." placeholder:"N"`
	Controls   int           `help:"Control processes, in a new cluster (default: 3)." placeholder:"N"`
	Ceiling    int           `help:"Hard limit of one partition, in units a second (default: 500, or as --dir had)." placeholder:"N"`
	MergeAfter time.Duration `help:"How long partitions that were split for heat stay apart once they have cooled." default:"5m"`
	Backups    string        `help:"Where backups go: file:///PATH or s3://BUCKET/PREFIX (default: the folder backups in --dir)." placeholder:"URL"`
	Port       int           `help:"Router i, counted from 0, listens on this port plus i. 0 picks free ports." default:"8000"`
	AccessKey  string        `help:"ID of the access key that clients sign with. By default a random one." and:"key" placeholder:"ID"`
	SecretKey  string        `help:"The access key's secret." and:"key" placeholder:"SECRET"`
}

// Validate rejects a cluster that could never serve.
func (cfg Config) Validate() error {
	switch {
	case cfg.Nodes != 0 && cfg.Nodes < 3:
		return errors.New("--nodes must be at least 3, one for each replica of a partition")
	case min(cfg.Routers, cfg.Controls, cfg.Ceiling) < 0:
		return errors.New("--routers, --controls and --ceiling can't be negative")
	case cfg.Port < 0 || cfg.Port+cmp.Or(cfg.Routers, defaultRouters) > 1<<16:
		return errors.New("--port must leave a port from 1 to 65535 for each router, or be 0")
	}
	return nil
}

// Run runs the cluster until ctx ends. It never restarts a member: breaking one is part of trying the store.
func Run(ctx context.Context, cfg Config, out io.Writer) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	temporary := cfg.Dir == ""
	if temporary {
		if cfg.Dir, err = os.MkdirTemp("", "heatsink-dev-"); err != nil {
			return err
		}
	}
	if !cluster.Exists(cfg.Dir) {
		cfg.Nodes, cfg.Routers, cfg.Controls = cmp.Or(cfg.Nodes, defaultNodes), cmp.Or(cfg.Routers, defaultRouters), cmp.Or(cfg.Controls, defaultControls)
	}
	if cfg.Backups == "" {
		if cfg.Backups, err = bucket.FolderURL(filepath.Join(cfg.Dir, "backups")); err != nil {
			return err
		}
	}
	err = serve(ctx, cfg, binary, temporary, out)
	if temporary && err == nil { // an error points to the logs
		return os.RemoveAll(cfg.Dir)
	}
	return err
}

func serve(ctx context.Context, cfg Config, binary string, temporary bool, out io.Writer) error {
	folder := filepath.Join(cfg.Dir, "exports")
	exports, err := bucket.FolderURL(folder)
	if err := cmp.Or(err, os.MkdirAll(folder, 0o700)); err != nil {
		return err
	}
	began := time.Now()
	fmt.Fprintf(out, "Starting a cluster in %s\n", cfg.Dir)
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c, err := cluster.Start(starting, cluster.Config{
		Binary: binary, Dir: cfg.Dir, Controls: cfg.Controls, Nodes: cfg.Nodes, Routers: cfg.Routers,
		Ceiling: cfg.Ceiling, Port: cfg.Port, AccessKey: cfg.AccessKey, SecretKey: cfg.SecretKey, Backups: cfg.Backups,
		Flags: map[cluster.Role][]string{cluster.Control: {"--exports", exports, "--merge-after", cfg.MergeAfter.String()}, cluster.Router: {"--accept-writes-without-id"}},
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if temporary {
		defer c.LoseMarks()
	}
	defer c.Stop()
	greet(out, c, time.Since(began))
	reportExits(ctx, out, c)
	fmt.Fprintln(out, "Stopping.")
	return nil
}

const greeting = `Serving after %.1f s: %d control processes, %d nodes and %d routers.
Each is listed in %s, with its log in logs/ beside it.

Paste this into another terminal:

  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_DEFAULT_REGION=local AWS_ENDPOINT_URL=http://%s
  ddb() { aws dynamodb --endpoint-url http://%[8]s "$@"; }
  ddb create-table --table-name players \
    --attribute-definitions AttributeName=pk,AttributeType=S --key-schema AttributeName=pk,KeyType=HASH \
    --provisioned-throughput ReadCapacityUnits=1000,WriteCapacityUnits=1000
  until ddb describe-table --table-name players | grep -q ACTIVE; do sleep 0.2; done
  ddb put-item --table-name players --item '{"pk": {"S": "ada"}, "level": {"N": "7"}}'
  ddb get-item --table-name players --key '{"pk": {"S": "ada"}}' --consistent-read

Or watch a tournament open. Log in to the console with that key and its secret, then start one:

  http://%[8]s/console/#/busiest
  %[9]s bench tournament --cluster %[5]s --budget 3000 --pack 2 --surge 30s --openings 1

The same in a terminal:

  %[9]s status --cluster %[5]s

Ctrl-C stops the cluster.
`

func greet(out io.Writer, c *cluster.Cluster, took time.Duration) {
	manifest := c.Manifest()
	fmt.Fprintf(out, greeting, took.Seconds(),
		len(c.Members(cluster.Control)), len(c.Members(cluster.Node)), len(c.Members(cluster.Router)),
		quote(filepath.Join(c.Dir(), cluster.ManifestName)), quote(manifest.AccessKey), quote(manifest.SecretKey),
		manifest.Endpoints()[0], quote(manifest.Processes[0].Argv[0]))
}

// reportExits tells of each member that exits, until ctx ends.
func reportExits(ctx context.Context, out io.Writer, c *cluster.Cluster) {
	members := c.Members()
	exited := make(chan *cluster.Member, len(members))
	for _, m := range members {
		go func() {
			<-m.Done()
			exited <- m
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return
		case m := <-exited:
			argv := make([]string, len(m.Argv))
			for i, arg := range m.Argv {
				argv[i] = quote(arg)
			}
			fmt.Fprintf(out, "\n%s has exited (see %s). The rest go on. To restart it:\n  %s\n", m.Name, m.Log, strings.Join(argv, " "))
		}
	}
}

// quote makes a word safe to paste into a shell.
func quote(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`!*?&|;<>()[]{}#~") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
