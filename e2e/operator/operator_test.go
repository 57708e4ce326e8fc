// Package operator tests what an operator touches, against clusters of real
// processes: the commands, the console in a browser, metrics, and the files in deploy/.
package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// patience bounds the wait for something that must happen, on however slow a machine.
const patience = 90 * time.Second

// ceiling is low enough for one caller on a slow machine to exceed it.
const ceiling = 20

// hostile is the name of a hot key. It would take over a page or a terminal that trusted it.
const hostile = "<img src=x onerror=document.title='owned'>\x1b[2J"

type object = map[string]any

func TestMain(m *testing.M) { clustertest.Main(m) }

// A site is a cluster, and an operator who holds one of its access keys.
type site struct {
	*cluster.Cluster
	t          *testing.T
	id, secret string
	client     *client.Client // with the first key
}

func start(t *testing.T, cfg cluster.Config, tables ...string) site {
	t.Helper()
	cfg.Ceiling = ceiling
	c := clustertest.Start(t, cfg)
	m := c.Manifest()
	s := site{c, t, m.AccessKey, m.SecretKey, client.New(m.Endpoints(), m.AccessKey, m.SecretKey)}
	t.Cleanup(s.client.Close)
	s.create(tables...)
	return s
}

func (s site) create(tables ...string) {
	s.t.Helper()
	var creating errgroup.Group
	creating.SetLimit(20)
	for _, name := range tables {
		creating.Go(func() error {
			return s.client.CreateTable(s.t.Context(), client.Table{Name: name, ReadBudget: 10, WriteBudget: 2 * ceiling})
		})
	}
	check(s.t, creating.Wait())
}

// try runs a command, and returns all that it printed.
func (s site) try(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), clustertest.Binary(s.t), args...)
	cmd.Env = []string{"HEATSINK_ENDPOINTS=" + s.Manifest().Endpoints()[0], "HEATSINK_ACCESS_KEY=" + s.id, "HEATSINK_SECRET_KEY=" + s.secret}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s site) run(args ...string) string {
	s.t.Helper()
	out, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("heatsink %q: %v\n%s", args, err, out)
	}
	return out
}

// ask runs a command with --json.
func ask[T any](s site, args ...string) (answer T) {
	s.t.Helper()
	check(s.t, json.Unmarshal([]byte(s.run(append(args, "--json")...)), &answer))
	return answer
}

// await repeats a command until it has printed all these things at once.
func (s site) await(command string, wanted ...string) (out string) {
	s.t.Helper()
	eventually(s.t, func() error {
		out, _ = s.try(strings.Fields(command)...)
		return lacks(out, wanted...)
	})
	return out
}

func (s site) wantFailure(wanted string, args ...string) {
	s.t.Helper()
	if out, err := s.try(args...); err == nil || !strings.Contains(out, wanted) {
		s.t.Errorf("heatsink %q should fail with %q, but gave %v:\n%s", args, wanted, err, out)
	}
}

// withKey returns the site as the holder of a new key sees it.
func (s site) withKey(tables, rights string) site {
	s.t.Helper()
	key := ask[struct {
		AccessKey struct{ AccessKeyID, SecretAccessKey string }
	}](s, "keys", "create", "--tables", tables, "--rights", rights).AccessKey
	s.id, s.secret = key.AccessKeyID, key.SecretAccessKey
	s.await("tables", "STATUS") // the router has heard of it
	return s
}

// heat writes the hostile key at many times the ceiling, and a few others, until the test ends.
func (s site) heat(table string) {
	ctx, stop := context.WithCancel(s.t.Context())
	var callers sync.WaitGroup
	s.t.Cleanup(func() { stop(); callers.Wait() })
	write := func(every time.Duration, key func(int) string) {
		var answer client.Answer
		for i := 0; ctx.Err() == nil; i++ {
			body, _ := json.Marshal(object{"TableName": table, "Item": object{"pk": object{"S": key(i)}}})
			s.client.Send(client.Request{Target: client.Dynamo + "PutItem", Body: body}, &answer)
			time.Sleep(every)
		}
	}
	for range 4 {
		callers.Go(func() { write(10*time.Millisecond, func(int) string { return hostile }) })
	}
	callers.Go(func() { write(200*time.Millisecond, func(i int) string { return fmt.Sprint("player-", i) }) })
}

func lacks(text string, wanted ...string) error {
	for _, w := range wanted {
		if !strings.Contains(text, w) {
			return fmt.Errorf("no %q in:\n%s", w, text)
		}
	}
	return nil
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	err := try()
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(200 * time.Millisecond)
	}
	check(t, err)
}

// source returns a file of the repository.
func source(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("..", "..", path))
	check(t, err)
	return string(bytes.TrimSpace(text))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
