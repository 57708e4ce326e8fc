package relay

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"

	child "heatsink/internal/cli/process"
)

// childName is the name under which a program runs itself, to be a Child. Tests have no main to ask, so init does.
const childName = "heatsink-relay"

func init() {
	if os.Args[0] == childName {
		parent := rpc.NewClient(duplex{os.NewFile(3, "answers"), os.NewFile(4, "questions")})
		serve("Network", &service{parent: parent}, duplex{os.Stdin, os.Stdout})
		os.Exit(0)
	}
}

// A Child is a Network in a process of its own, and has the same methods.
//
// Goroutines take turns. So beside thousands of clients that an outage's end has woken, every packet would wait for
// all of them, and the cluster would meet a slow network that no test had asked for.
type Child struct {
	process *child.Process
	calls   *rpc.Client
	pids    pids
	stopped atomic.Bool
}

// Start starts a Child.
func Start() (*Child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	calling, called, callsErr := connect()
	asked, asking, questionsErr := connect()
	defer called.Close()
	defer asking.Close()
	c := &Child{}
	if err = errors.Join(callsErr, questionsErr); err == nil {
		c.process, err = child.Start(&exec.Cmd{
			Path: self, Args: []string{childName},
			Stdin: called.in, Stdout: called.out, Stderr: os.Stderr, ExtraFiles: []*os.File{asking.in, asking.out},
		}, nil)
	}
	if err != nil {
		calling.Close()
		asked.Close()
		return nil, fmt.Errorf("starting the relays: %w", err)
	}
	c.calls = rpc.NewClient(calling)
	go serve("Pids", &c.pids, asked)
	return c, nil
}

// Stop ends the child, and with it every listener and connection.
func (c *Child) Stop() {
	c.stopped.Store(true)
	c.process.Kill()
	c.calls.Close()
}

// Add is Network.Add.
func (c *Child) Add(name string, pid func() int, routes map[string]string) {
	c.pids.byName.Store(name, pid)
	c.must("Add", Call{Name: name, Routes: routes})
}

// Open is Network.Open.
func (c *Child) Open(name string) error { return c.call("Open", Call{Name: name}) }

// Close is Network.Close.
func (c *Child) Close(name string) { c.must("Close", Call{Name: name}) }

// Cut is Network.Cut.
func (c *Child) Cut(from, to []string) { c.must("Cut", Call{From: from, To: to}) }

// Heal is Network.Heal.
func (c *Child) Heal() { c.must("Heal", Call{}) }

// Limit is Network.Limit.
func (c *Child) Limit(name string, packets float64) {
	c.must("Limit", Call{Name: name, Packets: packets})
}

func (c *Child) call(method string, call Call) error {
	call.Method = method
	return c.calls.Call("Network.Do", call, nil)
}

// must is for calls that fail only if the child has crashed. A test must not go on as if its fault had been inflicted.
func (c *Child) must(method string, call Call) {
	if err := c.call(method, call); err != nil && !c.stopped.Load() {
		panic(fmt.Errorf("the relays have failed: %w", err))
	}
}

// A Call is one of a Network's methods and its arguments. It is exported only for package rpc.
type Call struct {
	Method, Name string
	Routes       map[string]string
	From, To     []string
	Packets      float64
}

// service is the child's side.
type service struct {
	network Network
	parent  *rpc.Client
}

func (s *service) Do(c Call, _ *bool) error {
	switch c.Method {
	case "Add":
		s.network.Add(c.Name, func() (pid int) {
			_ = s.parent.Call("Pids.Of", c.Name, &pid) // without a parent, the child is about to end
			return pid
		}, c.Routes)
	case "Open":
		return s.network.Open(c.Name)
	case "Close":
		s.network.Close(c.Name)
	case "Cut":
		s.network.Cut(c.From, c.To)
	case "Heal":
		s.network.Heal()
	case "Limit":
		s.network.Limit(c.Name, c.Packets)
	default:
		return fmt.Errorf("there is no method %q", c.Method)
	}
	return nil
}

// pids tells the child which process has a name just now. To tell it beforehand would be too late: a process may dial as soon as it starts.
type pids struct{ byName sync.Map }

func (p *pids) Of(name string, pid *int) error {
	of, _ := p.byName.Load(name)
	*pid = of.(func() int)()
	return nil
}

// serve answers calls until the connection ends, and closes it.
func serve(name string, receiver any, conn io.ReadWriteCloser) {
	server := rpc.NewServer()
	if err := server.RegisterName(name, receiver); err != nil {
		panic(err) // only a method with the wrong signature
	}
	server.ServeConn(conn)
}

// A duplex is one end of a pair of pipes.
type duplex struct{ in, out *os.File }

func connect() (a, b duplex, err error) {
	var other error
	a.in, b.out, err = os.Pipe()
	b.in, a.out, other = os.Pipe()
	return a, b, errors.Join(err, other)
}

func (d duplex) Read(p []byte) (int, error)  { return d.in.Read(p) }
func (d duplex) Write(p []byte) (int, error) { return d.out.Write(p) }
func (d duplex) Close() error                { return errors.Join(d.in.Close(), d.out.Close()) }
