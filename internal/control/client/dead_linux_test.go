package client

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

type tellingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l tellingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

// D1002. A machine that loses power closes no connection, and acknowledges nothing.
func TestADeadConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	keys, err := secrets.Init(t.TempDir(), "", "")
	check(err)
	router, err := keys.As(secrets.Router)
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	server, accepted := link.NewServer(keys.TLS(secrets.Router)), make(chan net.Conn, 100)
	wire.RegisterControlServer(server, fake{behave: func(context.Context) (*wire.Table, error) { return new(wire.Table), nil }})
	go func() { _ = server.Serve(tellingListener{listener, accepted}) }()
	defer server.Stop()
	c, err := Dial([]string{listener.Addr().String()}, router.TLS(secrets.Control))
	check(err)
	defer c.Close()
	_, err = c.DescribeTable(t.Context(), new(wire.TableName))
	check(err)

	raw, err := (<-accepted).(*net.TCPConn).SyscallConn()
	check(err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	check(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	check(err)
	ctx, cancel := context.WithTimeout(t.Context(), 19*time.Second) // the keepalive's timeout is 20 s
	defer cancel()
	_, err = c.DescribeTable(ctx, new(wire.TableName))
	check(err)
}
