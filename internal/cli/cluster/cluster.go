// Package cluster runs a whole Heatsink cluster on one machine, each member a
// real process with its own sockets, disk and log, and lets its caller break it.
package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"heatsink/internal/cli/flags"
	"heatsink/internal/cli/process"
)

// zones is as many as a partition has replicas, so that each has one in every zone.
const zones = 3

// Config describes a cluster. Only Binary and Dir are required.
type Config struct {
	Binary string // the heatsink program
	Dir    string // secrets, data and logs; a cluster that is already there resumes

	// The number of members in each role: by default as many as the folder had, or else 1, 3 and 1.
	// A resumed cluster always keeps its control processes, and at least the nodes that it had.
	Controls, Nodes, Routers int

	Ceiling              int    // by default as the folder had, or else 500
	Port                 int    // router i listens on Port+i; 0 picks free ports
	AccessKey, SecretKey string // by default random
	Backups              string // where they go; by default nowhere

	CPUs     []int             // if any, every member is pinned to these
	MaxProcs map[Role]int      // GOMAXPROCS
	Flags    map[Role][]string // added to each command line
	// TrustsItsNetwork is for a binary from before routers had --private-network.
	TrustsItsNetwork bool

	// Customize, if set, sees each member before any command line is made, and may
	// change its Listen, Address, Metrics, Zone, Env, CPUs and Prepare. To be able to cut links,
	// start a relay to Listen on ports from ClaimPorts, and put its address in Address.
	Customize func(*Member) error

	// StandIns, if set, starts so many Nodes of the caller's own, once the secrets are there. They aren't members.
	StandIns func(*Cluster) error
}

// A Cluster is a set of members. Its methods may be called from any goroutine.
type Cluster struct {
	cfg Config

	mu      sync.Mutex
	layout  layout
	members []*Member
}

// Start starts every member, founds the cluster if it is new, and waits until all are ready, or ctx ends.
// The cluster then runs until Stop or Kill; on Linux it also dies with the caller's process.
func Start(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg}
	if err := c.prepare(); err != nil {
		c.release()
		return nil, err
	}
	for i, m := range c.members {
		if err := m.Start(); err != nil {
			Each(c.members[:i], (*Member).Kill)
			c.release()
			return nil, err
		}
	}
	if err = c.foundAndWait(ctx); err == nil {
		err = c.writeManifest()
	}
	if err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

// prepare does all that comes before the first process starts.
func (c *Cluster) prepare() (err error) {
	if err := os.MkdirAll(filepath.Join(c.cfg.Dir, "logs"), 0o700); err != nil {
		return err
	}
	if c.layout, err = loadLayout(c.cfg); err != nil {
		return err
	}
	c.layout.Ceiling = cmp.Or(c.cfg.Ceiling, c.layout.Ceiling, 500)
	had := c.layout.Blocks
	counts := map[Role]int{
		Control: cmp.Or(len(had[Control]), c.cfg.Controls, 1),
		Node:    cmp.Or(max(len(had[Node]), c.cfg.Nodes), zones),
		Router:  cmp.Or(c.cfg.Routers, len(had[Router]), 1),
	}
	if c.cfg.StandIns != nil {
		counts[Node] = 0
	}
	for _, role := range Roles {
		for i := range counts[role] {
			m, err := c.newMember(role, i)
			if err != nil {
				return err
			}
			c.members = append(c.members, m)
		}
	}
	for _, m := range c.members {
		m.Argv = c.commandLine(m)
	}
	// The ports are ours, so a manifest that is still there was left by a run that died.
	c.removeManifest()
	if err := writeJSON(filepath.Join(c.cfg.Dir, layoutName), c.layout); err != nil {
		return err
	}
	if err := c.initSecrets(); err != nil || c.cfg.StandIns == nil {
		return err
	}
	return c.cfg.StandIns(c)
}

func (c *Cluster) newMember(role Role, i int) (*Member, error) {
	ports, err := c.layout.claim(role, i)
	if err != nil {
		return nil, err
	}
	ports.keepFor(filepath.Join(c.cfg.Dir, layoutName))
	name := fmt.Sprintf("%s-%d", role, i)
	m := &Member{
		Name: name, Role: role, Listen: ports.Address(0), Metrics: ports.Address(3),
		Log: filepath.Join(c.cfg.Dir, "logs", name+".log"), Env: environment(),
		CPUs: c.cfg.CPUs, ports: ports, secrets: c.Secrets(),
	}
	if role == Node {
		m.Zone = fmt.Sprintf("zone-%c", 'a'+i%zones)
	}
	if role != Router {
		m.Dir = filepath.Join(c.cfg.Dir, name)
	} else if c.cfg.Port != 0 {
		m.Listen = loopback(c.cfg.Port + i)
		err = checkFree(m.Listen)
	}
	if procs := c.cfg.MaxProcs[role]; procs > 0 {
		m.Env = append(m.Env, "GOMAXPROCS="+strconv.Itoa(procs))
	}
	if role == Router { // not as a flag, since the binary may be of a release that lacks it
		m.Env = append(m.Env, "HEATSINK_ACCEPT_WRITES_WITHOUT_ID=true")
	}
	m.Address = m.Listen
	if err == nil && c.cfg.Customize != nil {
		err = c.cfg.Customize(m)
	}
	if err != nil {
		ports.Release()
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return m, nil
}

// environment is our own, less the access key, which members have no use for.
func environment() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "HEATSINK_ACCESS_KEY=") || strings.HasPrefix(v, "HEATSINK_SECRET_KEY=")
	})
}

// controlFlag is the value of --control.
func (c *Cluster) controlFlag() string {
	var controls []string
	for _, control := range withRole(c.members, Control) {
		controls = append(controls, control.Address)
	}
	return strings.Join(controls, ",")
}

// foundAndWait is WaitReady, with "heatsink found" running beside it.
//
// It need not know whether the folder's cluster was founded, or was stopped before that. The command is told of every node,
// so it founds only a cluster in which none has a past. It may well fail, as it does if the binary is of a release without it.
func (c *Cluster) foundAndWait(ctx context.Context) error {
	var said bytes.Buffer
	cmd := exec.Command(c.cfg.Binary, "found", "--secrets", c.Secrets(), "--control", c.controlFlag(), "--nodes", strconv.Itoa(max(len(c.Members(Node)), c.cfg.Nodes)))
	cmd.Env, cmd.Stdout, cmd.Stderr = environment(), &said, &said
	founding, err := process.Start(cmd, c.cfg.CPUs)
	if err != nil {
		return err
	}
	err = c.WaitReady(ctx)
	if founding.Kill(); err != nil && said.Len() > 0 {
		return fmt.Errorf("%w\nheatsink found said: %s", err, bytes.TrimSpace(said.Bytes()))
	}
	return err
}

func (c *Cluster) commandLine(m *Member) []string {
	argv := []string{c.cfg.Binary, string(m.Role), "--secrets", c.Secrets(), "--listen", m.Listen,
		"--metrics", m.Metrics, "--control", c.controlFlag()}
	if m.Address != m.Listen {
		argv = append(argv, "--advertise", m.Address)
	}
	switch m.Role {
	case Control:
		argv = append(argv, "--dir", m.Dir, "--ceiling", strconv.Itoa(c.layout.Ceiling))
		if c.cfg.Backups != "" {
			argv = append(argv, "--backups", c.cfg.Backups)
		}
	case Node:
		argv = append(argv, "--dir", m.Dir, "--zone", m.Zone)
	case Router:
		if !c.cfg.TrustsItsNetwork {
			argv = append(argv, "--private-network") // it listens on loopback, or in a namespace of its own
		}
	}
	return flags.Override(argv, c.cfg.Flags[m.Role])
}

// initSecrets names the folder only once it is whole, so that a start which is killed meanwhile can be resumed.
func (c *Cluster) initSecrets() error {
	if _, err := os.Stat(c.Secrets()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	unfinished := c.Secrets() + ".new"
	if err := os.RemoveAll(unfinished); err != nil {
		return err
	}
	cmd := exec.Command(c.cfg.Binary, "init", "--secrets", unfinished)
	// In the environment, since any user of the machine can read a command line.
	cmd.Env = append(environment(), "HEATSINK_ACCESS_KEY="+c.layout.AccessKey, "HEATSINK_SECRET_KEY="+c.layout.SecretKey)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("heatsink init: %w: %s", err, out)
	}
	return os.Rename(unfinished, c.Secrets())
}

// Add starts one more node or router, and waits until it is ready.
func (c *Cluster) Add(ctx context.Context, role Role) (*Member, error) {
	if role == Control {
		return nil, errors.New("the set of control processes is fixed")
	}
	m, err := c.startNew(role)
	if err != nil {
		return nil, err
	}
	if err := m.WaitReady(ctx); err != nil {
		return m, err
	}
	return m, c.writeManifest()
}

func (c *Cluster) startNew(role Role) (*Member, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m, err := c.newMember(role, len(withRole(c.members, role)))
	if err != nil {
		return nil, err
	}
	m.Argv = c.commandLine(m)
	if err := m.Start(); err != nil {
		m.ports.Release()
		return nil, err
	}
	c.members = append(c.members, m)
	return m, writeJSON(filepath.Join(c.cfg.Dir, layoutName), c.layout)
}

// Members returns the members with any of the roles, or all if none is given, dead ones included.
func (c *Cluster) Members(roles ...Role) []*Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return withRole(c.members, roles...)
}

func withRole(members []*Member, roles ...Role) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(m *Member) bool {
		return len(roles) > 0 && !slices.Contains(roles, m.Role)
	})
}

// MemberAt returns the member that advertises the address, or nil.
func (c *Cluster) MemberAt(address string) *Member {
	for _, m := range c.Members() {
		if m.Address == address {
			return m
		}
	}
	return nil
}

// Dir returns the cluster's folder.
func (c *Cluster) Dir() string { return c.cfg.Dir }

// Secrets returns the folder that every member is given as --secrets.
func (c *Cluster) Secrets() string { return filepath.Join(c.cfg.Dir, "secrets") }

// Manifest describes the cluster as it is now: its keys, routers and processes.
func (c *Cluster) Manifest() Manifest {
	manifest := Manifest{AccessKey: c.layout.AccessKey, SecretKey: c.layout.SecretKey, Ceiling: c.layout.Ceiling}
	for _, m := range c.Members() {
		manifest.Processes = append(manifest.Processes, Process{m.Name, m.Role, m.Pid(), m.Address, m.Metrics, m.Dir, m.Argv})
	}
	return manifest
}

func (c *Cluster) writeManifest() error {
	manifest := c.Manifest()
	c.mu.Lock()
	defer c.mu.Unlock()
	return writeJSON(filepath.Join(c.cfg.Dir, ManifestName), manifest)
}

func (c *Cluster) removeManifest() { os.Remove(filepath.Join(c.cfg.Dir, ManifestName)) }

// WaitReady waits until every member is ready. It gives up as soon as one exits.
func (c *Cluster) WaitReady(ctx context.Context) error {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	members := c.Members()
	for _, m := range members {
		go func() {
			select {
			case <-m.Done():
				giveUp()
			case <-ctx.Done():
			}
		}()
	}
	for _, m := range members {
		if err := m.WaitReady(ctx); err != nil {
			return cmp.Or(c.Crashed(), err)
		}
	}
	return nil
}

// Crashed returns an error for each member that has exited without Kill or Stop.
func (c *Cluster) Crashed() error {
	var crashes []error
	for _, m := range c.Members() {
		crashes = append(crashes, m.Crashed())
	}
	return errors.Join(crashes...)
}

// Stop ends the cluster once the routers have answered their clients. Its folder stays.
func (c *Cluster) Stop() {
	c.removeManifest()
	// The others would spend seconds looking for a peer to hand their leaderships
	// to. There is none, and all that they have acknowledged is on disk.
	const lastGrace = time.Second
	Each(c.Members(Router), func(m *Member) { _ = m.Stop() }) // its log has any complaint
	Each(c.Members(Node, Control), func(m *Member) { _ = m.end().Stop(lastGrace) })
	c.release()
}

// Kill ends the cluster at once, as a power cut would. Its folder stays.
func (c *Cluster) Kill() {
	c.removeManifest()
	Each(c.Members(), (*Member).Kill)
	c.LoseMarks()
	c.release()
}

// LoseMarks frees the memory that the members of a stopped cluster have left for their next runs.
func (c *Cluster) LoseMarks() {
	Each(c.Members(Node, Control), func(m *Member) { _ = m.LoseMark() }) // the next reboot does it too
}

func (c *Cluster) release() {
	for _, m := range c.Members() {
		m.ports.Release()
	}
}

// Each does something to all the members at the same time, and waits for it.
func Each(members []*Member, do func(*Member)) {
	var wg sync.WaitGroup
	for _, m := range members {
		wg.Go(func() { do(m) })
	}
	wg.Wait()
}
