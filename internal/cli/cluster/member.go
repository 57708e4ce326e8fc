package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"heatsink/internal/cli/flags"
	"heatsink/internal/cli/process"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/secrets"
)

// stopGrace leaves a node time to hand over its leaderships and close its disk.
const stopGrace = 15 * time.Second

// A Role is one of the three kinds of process in a cluster.
type Role string

// The roles, named as their commands are.
const (
	Control Role = "control"
	Node    Role = "node"
	Router  Role = "router"
)

// Roles lists every role.
var Roles = []Role{Control, Node, Router}

// A Member is one process of a cluster, through all its restarts.
// Its fields are fixed before it first starts; its methods may be called from any goroutine.
type Member struct {
	Name    string // such as node-0
	Role    Role
	Zone    string // a node's
	Listen  string
	Address string // what it advertises: Listen, unless Config.Customize says otherwise
	Metrics string
	Dir     string // its data; a router has none
	Log     string // the file that takes its output, across restarts
	Argv    []string
	Env     []string
	Prepare []func() error // see process.Start
	CPUs    []int          // that it is pinned to, if any

	ports   *Ports
	secrets string

	mu      sync.Mutex
	process *process.Process
	ended   bool // by Kill or Stop
}

// Start starts a member that isn't running, with extra flags for this run only.
// It doesn't wait for it to be ready.
func (m *Member) Start(more ...string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil && m.process.Running() {
		return fmt.Errorf("%s is already running", m.Name)
	}
	log, err := os.OpenFile(m.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(m.Argv[0], flags.Override(m.Argv[1:], more)...)
	cmd.Env, cmd.Stdout, cmd.Stderr = m.Env, log, log
	started, err := process.Start(cmd, m.CPUs, m.Prepare...)
	if err != nil {
		return fmt.Errorf("starting %s: %w", m.Name, err)
	}
	m.process, m.ended = started, false
	return nil
}

// Kill crashes the member with SIGKILL, and waits until it is gone.
func (m *Member) Kill() { m.end().Kill() }

// Stop ends the member with SIGTERM. It returns an error unless the member exits cleanly and in time.
func (m *Member) Stop() error { return m.end().Stop(stopGrace) }

// StopForReboot is Stop as systemd does it to a node whose machine is going down.
func (m *Member) StopForReboot() error {
	m.end().Signal(syscall.SIGUSR1)
	return m.Stop()
}

// Restart crashes the member if it is running, and starts it again.
func (m *Member) Restart(more ...string) error {
	m.Kill()
	return m.Start(more...)
}

// Reboot is Restart as after a power cut: the member has no proof that its disk is the latest.
func (m *Member) Reboot(more ...string) error {
	m.Kill()
	if err := m.LoseMark(); err != nil {
		return err
	}
	return m.Start(more...)
}

// LoseMark takes from a stopped member what it keeps in the machine's memory, as a reboot would.
func (m *Member) LoseMark() error {
	id, err := secrets.ClusterID(m.secrets)
	if err != nil {
		return err
	}
	return os.RemoveAll(mark.Config{}.Path(id, m.Address))
}

// Pause freezes the member, and waits for that to take effect. Its connections stay open.
func (m *Member) Pause() { m.current().Pause() }

// BeginPause is Pause without the wait, for a caller whose pauses are too brief to allow one.
func (m *Member) BeginPause() { m.current().Signal(syscall.SIGSTOP) }

// Resume wakes a paused member.
func (m *Member) Resume() { m.current().Signal(syscall.SIGCONT) }

// Running reports whether the member's process exists, paused or not.
func (m *Member) Running() bool { return m.current().Running() }

// Done is closed when the member's present run ends.
func (m *Member) Done() <-chan struct{} { return m.current().Done() }

// Pid returns the ID of the member's latest process, or zero before its first: a relay may ask about one that is being added.
func (m *Member) Pid() int {
	if p := m.current(); p != nil {
		return p.Pid()
	}
	return 0
}

// Usage returns what the member has used since it last started.
func (m *Member) Usage() (process.Usage, error) { return process.UsageOf(m.Pid()) }

// Crashed returns an error, with the end of the log, if the member has exited without Kill or Stop.
func (m *Member) Crashed() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ended || m.process.Running() {
		return nil
	}
	status := "exit status 0"
	if err := m.process.Wait(); err != nil {
		status = err.Error()
	}
	return fmt.Errorf("%s has exited (%s); %s ends:\n%s", m.Name, status, m.Log, m.LogTail(20))
}

// Wipe leaves a stopped member with an empty disk.
func (m *Member) Wipe() error {
	if m.Running() {
		return fmt.Errorf("%s is running", m.Name)
	}
	return os.RemoveAll(m.Dir)
}

// CopyDisk copies the member's data into a new folder. Pause or kill the member first, or the copy is torn.
func (m *Member) CopyDisk(to string) error { return os.CopyFS(to, os.DirFS(m.Dir)) }

// RestoreDisk replaces a stopped member's data with a copy made by CopyDisk.
func (m *Member) RestoreDisk(from string) error {
	if err := m.Wipe(); err != nil {
		return err
	}
	if err := os.Mkdir(m.Dir, 0o700); err != nil {
		return err
	}
	return os.CopyFS(m.Dir, os.DirFS(from))
}

// OverlayDisk unpacks a copy made by CopyDisk over a stopped member's data, as tar, cp and rsync do. Newer files stay.
func (m *Member) OverlayDisk(from string) error {
	err := fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.RemoveAll(filepath.Join(m.Dir, path))
	})
	if err != nil {
		return err
	}
	return os.CopyFS(m.Dir, os.DirFS(from))
}

// LogTail returns the last lines that the member wrote.
func (m *Member) LogTail(lines int) string {
	log, err := os.ReadFile(m.Log)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimRight(string(log), "\n"), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

// WaitReady waits until the member's /readyz gives 200. It gives up at once if the member exits.
func (m *Member) WaitReady(ctx context.Context) error {
	const poll = 25 * time.Millisecond
	var reason error
	for {
		_, err := m.Get(ctx, "/readyz")
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-time.After(poll):
		case <-m.Done():
			return errors.Join(fmt.Errorf("%s ended before it was ready", m.Name), m.Crashed())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (see %s): %w", m.Name, m.Log, reason)
		}
	}
}

// Get fetches a page from the member's --metrics address.
func (m *Member) Get(ctx context.Context, path string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.Metrics+path, nil)
	if err != nil {
		return "", err
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return string(body), err
}

// Scrape returns the member's metrics by series, which is a name with any labels: name{label="value"}.
func (m *Member) Scrape(ctx context.Context) (map[string]float64, error) {
	page, err := m.Get(ctx, "/metrics")
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for line := range strings.Lines(page) {
		if i := strings.LastIndexByte(line, ' '); i > 0 && line[0] != '#' {
			if values[line[:i]], err = strconv.ParseFloat(strings.TrimSpace(line[i:]), 64); err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

// Metric returns the value of one series. It is an error if the member didn't give it.
func (m *Member) Metric(ctx context.Context, series string) (float64, error) {
	values, err := m.Scrape(ctx)
	value, given := values[series]
	if err == nil && !given {
		err = fmt.Errorf("%s has no metric %s", m.Name, series)
	}
	return value, err
}

func (m *Member) current() *process.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// end notes that the member's exit is meant, unless it has already happened.
func (m *Member) end() *process.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended = m.ended || m.process.Running()
	return m.process
}
