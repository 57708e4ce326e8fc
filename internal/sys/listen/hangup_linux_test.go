package listen

import (
	"net"
	"testing"
)

func TestCallersThatGaveUpDuringAPauseGetNoHandshake(t *testing.T) {
	l, err := TCP("127.0.0.1:0", ForMembers())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	call := func() net.Conn {
		c, err := net.Dial("tcp", l.Addr().String())
		if err == nil {
			_, err = c.Write([]byte("hello"))
		}
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	for range 50 {
		call().Close()
	}
	live := call()
	defer live.Close()
	first, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if first.RemoteAddr().String() != live.LocalAddr().String() {
		t.Error("one that had hung up was let in")
	}
}
