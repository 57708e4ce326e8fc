package listen

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

var roomy = Limits{Connections: 100, Unauthenticated: 100, Bytes: 100, Time: time.Hour}

type port struct {
	t *testing.T
	net.Listener
}

func open(t *testing.T, limits Limits) port {
	listener, err := TCP("127.0.0.1:0", limits)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return port{t, listener}
}

func (p port) dial() net.Conn {
	client, err := net.Dial("tcp", p.Addr().String())
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { client.Close() })
	client.SetDeadline(time.Now().Add(30 * time.Second))
	return client
}

func (p port) connect() (client, server net.Conn) {
	client = p.dial()
	server, err := p.Accept()
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { server.Close() })
	return client, server
}

func isOpen(server net.Conn) bool { return server.SetDeadline(time.Time{}) == nil }

func awaitEnd(t *testing.T, client net.Conn) {
	t.Helper()
	if _, err := client.Read(make([]byte, 1)); err == nil || os.IsTimeout(err) {
		t.Error("the connection stayed open")
	}
}

func TestTheOldestUnauthenticatedConnectionMakesWay(t *testing.T) {
	limits := roomy
	limits.Unauthenticated = 3
	p := open(t, limits)
	_, member := p.connect()
	Trust(tls.Server(member, nil))
	var strangers []net.Conn
	began := time.Now()
	for range 10 {
		_, stranger := p.connect()
		strangers = append(strangers, stranger)
	}
	if took := time.Since(began); took < 3*grace {
		t.Errorf("three generations were evicted in %v, so some had no grace", took)
	}
	for i, stranger := range strangers {
		if isOpen(stranger) != (i >= 7) {
			t.Errorf("is connection %d open? %t", i, isOpen(stranger))
		}
	}
	if !isOpen(member) {
		t.Error("a trusted connection was closed")
	}
}

func TestTrustedConnectionsAreBoundedToo(t *testing.T) {
	limits := roomy
	limits.Connections = 1
	p := open(t, limits)
	_, member := p.connect()
	Trust(member)
	accepted := make(chan net.Conn, 1)
	go func() {
		next, _ := p.Accept()
		accepted <- next
	}()
	awaitEnd(t, p.dial())
	member.Close()
	p.dial()
	(<-accepted).Close()
}

func TestBytesAndTimeAreLimitedUntilTrust(t *testing.T) {
	limits := roomy
	limits.Time = time.Second
	p := open(t, limits)
	member, trusted := p.connect()
	Trust(trusted)
	stranger, untrusted := p.connect()
	sent := make([]byte, 2*limits.Bytes)
	stranger.Write(sent)
	if n, err := io.ReadFull(untrusted, sent); n != limits.Bytes {
		t.Errorf("read %d bytes, then %v", n, err)
	}
	awaitEnd(t, stranger)
	member.Write(sent)
	if _, err := io.ReadFull(trusted, sent); err != nil {
		t.Error(err)
	}
}
