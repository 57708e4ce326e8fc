package httpd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/lab/short"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/sys/evloop"
)

// patience is for what should happen at once.
const patience = 30 * time.Second

var roomy = Limits{Connections: 256, Strangers: 256, Body: 4 << 20, Bodies: 64 << 20, Transfer: time.Minute, Idle: time.Minute, Drain: patience}

// echo answers with the body, repeated as often as the header X-Times says. It trusts every request
// without X-Stranger, and answers later, from another goroutine, those with X-Later.
func echo(x *Exchange) bool {
	if x.Err != nil {
		x.Status, x.Out = http.StatusServiceUnavailable, append(x.Out, x.Err.Error()...)
		return true
	}
	if x.Header.Get("x-stranger") == nil {
		x.Trust(1)
	}
	times, _ := strconv.Atoi(string(x.Header.Get("x-times")))
	x.Status, x.Out = http.StatusOK, append(x.Out, bytes.Repeat(x.Body, max(times, 1))...)
	if x.Header.Get("x-later") == nil {
		return true
	}
	go x.Finish()
	return false
}

type site struct {
	*Server
	t       *testing.T
	address string
	stop    func()
}

var certificates = sync.OnceValue(func() []tls.Certificate {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	return s.TLS.Certificates
})

// everyWay runs a test with and without event loops, and with and without TLS.
func everyWay(t *testing.T, limits Limits, handler Handler, test func(*testing.T, *site)) {
	t.Parallel()
	eachWay(t, limits, handler, (*testing.T).Parallel, test)
}

// everyWayAlone is for a test with short time limits. Beside the others, which copy
// gigabytes, even a connection that is only being set up can take seconds, and be cut off.
func everyWayAlone(t *testing.T, limits Limits, handler Handler, test func(*testing.T, *site)) {
	eachWay(t, limits, handler, func(*testing.T) {}, test)
}

func eachWay(t *testing.T, limits Limits, handler Handler, begin func(*testing.T), test func(*testing.T, *site)) {
	for _, loops := range []int{0, 3} {
		for _, secure := range []bool{false, true} {
			t.Run(fmt.Sprintf("loops=%d,tls=%t", loops, secure), func(t *testing.T) {
				begin(t)
				s := &Server{Handler: handler, Limits: limits, Loops: startLoops(t, loops)}
				if secure {
					s.TLS = &tls.Config{Certificates: certificates()}
				}
				test(t, open(t, s))
			})
		}
	}
}

func startLoops(t *testing.T, most int) *evloop.Loops {
	loops, err := evloop.Start(most)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loops.Close)
	return loops
}

type watchedListener struct {
	*net.TCPListener
	accepting func()
}

func (l watchedListener) Accept() (net.Conn, error) {
	l.accepting()
	return l.TCPListener.Accept()
}

func open(t *testing.T, s *Server) *site {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	accepting := make(chan struct{})
	go func() {
		stopped <- s.Serve(ctx, watchedListener{listener.(*net.TCPListener), sync.OnceFunc(func() { close(accepting) })})
	}()
	select {
	case <-accepting: // from now on a test may read the roster: to the race detector, the loops' system calls order nothing
	case err := <-stopped:
		t.Fatal(err)
	}
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
		for c := range s.roster.all {
			t.Errorf("a connection was left open, in phase %d", c.phase.Load())
		}
		if held := s.roster.bodies.used; held != 0 {
			t.Errorf("%d bytes are still held", held)
		}
	})
	t.Cleanup(stop)
	return &site{s, t, listener.Addr().String(), stop}
}

type client struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (s *site) dial() *client {
	s.t.Helper()
	socket, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(patience))
	c := &client{Conn: socket, t: s.t}
	if s.TLS != nil {
		secure := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		secure.Handshake() // a failure shows in what follows
		c.Conn = secure
	}
	c.in = bufio.NewReader(c.Conn)
	return c
}

// trusted returns a connection that the loops, if there are any, have taken over.
func (s *site) trusted() *client {
	s.t.Helper()
	return s.dial().send(post("hello")).expect(200, "hello")
}

func post(body string, fields ...string) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: a\r\n%sContent-Length: %d\r\n\r\n%s", strings.Join(append(fields, ""), "\r\n"), len(body), body)
}

func (c *client) send(text string) *client {
	io.WriteString(c, text) // a failure shows in what follows
	return c
}

func (c *client) receive() (status int, body string) {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, err.Error()
	}
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func (c *client) expect(status int, body string) *client {
	c.t.Helper()
	if gotStatus, got := c.receive(); gotStatus != status || got != body {
		c.t.Errorf("got %d %.100q (%d bytes), want %d %.100q (%d bytes)", gotStatus, got, len(got), status, body, len(body))
	}
	return c
}

// expectEnd returns how many bytes came before it.
func (c *client) expectEnd() int64 {
	c.t.Helper()
	n, err := io.Copy(io.Discard, c.in)
	if os.IsTimeout(err) {
		c.t.Error("the connection stayed open")
	}
	return n
}

func TestEveryFormOfRequest(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		c, large := s.trusted(), strings.Repeat("x", 1<<20)
		c.send(post("")).expect(200, "")
		c.send(post(large)).expect(200, large)
		c.send("\r\n"+post("after a blank line")).expect(200, "after a blank line")
		c.send(post("a", "connection:  Keep-Alive ", "X_Odd: name")).expect(200, "a")
		c.send(post("b", strings.Repeat("X-Many: 1\r\n", maxFields)+"X-Times:\t2")).expect(200, "bb")
		c.send("POST / HTTP/1.1\nHost: a\nContent-Length: 1\n\nc").expect(200, "c")
		c.send("POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nd\r\n2\r\nef\r\n0\r\n\r\n"+post("g")).expect(200, "def").expect(200, "g")
		c.send(strings.TrimSuffix(post("h", "Expect: 100-continue"), "h")).expect(100, "").send("h").expect(200, "h")
		c.send(post("i", "Connection: close")).expect(200, "i").expectEnd()
		s.trusted().send("POST / HTTP/1.0\r\nContent-Length: 1\r\n\r\nj").expect(200, "j").expectEnd()

		c = s.trusted().send(post("k", "X-Later: 1"))
		c.Conn.(interface{ CloseWrite() error }).CloseWrite()
		c.expect(200, "k").expectEnd()
	})
}

func TestWhatCannotBeReadGetsAnErrorAndNothingAfterItIsServed(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		for request, mention := range map[string]string{
			post(strings.Repeat("x", roomy.Body+1)):                                  "too large",
			post("", "X-Long: "+strings.Repeat("x", BufferBytes)):                    "too long",
			post("", "X_Long: "+strings.Repeat("x", BufferBytes)):                    "too long",
			post("", strings.Repeat("a:\r\n", maxLines)+"b:"):                        "too many",
			"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTrailer: a\r\n\r\n":    "trailers",
			"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\na: b\r\n\r\n": "trailers",
			post("a", "Content-Length: 2"):                                           "Content-Length",
			post("a", "Transfer-Encoding : chunked"):                                 "invalid name",
			post("a", "X: y\rTransfer-Encoding: chunked"):                            "malformed",
			"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -1\r\n\r\n":               "Content-Length",
			"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nxx\r\n":            "chunk",
		} {
			c := s.trusted().send(request + post("smuggled"))
			if status, body := c.receive(); status != 503 || !strings.Contains(body, mention) {
				t.Errorf("%.70q got %d %s", request, status, body)
			}
			c.Conn.(interface{ CloseWrite() error }).CloseWrite()
			if c.expectEnd() > 0 {
				t.Errorf("%.70q had a second response", request)
			}
		}
	})
}

// Ownership passes between loops and goroutines at every turn here, and a lost event would leave a client waiting.
func TestRequestsCutAndJoinedAtRandomAreAnsweredInOrder(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		var clients sync.WaitGroup
		for seed := range uint64(48) {
			c, random := s.dial(), rand.New(rand.NewPCG(seed, 0))
			clients.Go(func() {
				for round := 0; round < 40 && !t.Failed(); round++ {
					converse(c, random)
				}
			})
		}
		clients.Wait()
	})
}

func converse(c *client, random *rand.Rand) {
	var text string
	var bodies []string
	for range 1 + random.IntN(2)*random.IntN(6) {
		body := strings.Repeat(fmt.Sprintf("%08x", random.Uint32()), random.IntN(2<<random.IntN(12)))
		field := []string{"X-Now: 1", "X-Later: 1", "X-Later: 1", "X_Unusual: 1"}[random.IntN(4)]
		text, bodies = text+post(body, field), append(bodies, body)
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		for len(text) > 0 {
			n := min(len(text), 1+random.IntN(2*len(text)))
			c.send(text[:n])
			text = text[n:]
		}
	})
	for _, body := range bodies {
		c.expect(200, body)
	}
}

func TestSmallResponsesWaitForAClientThatReadsLate(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		const requests = 1000 // far more than the kernel holds
		c := s.trusted().send(strings.Repeat(post("0123456789", "X-Times: 1000"), requests))
		s.trusted()
		for i := 0; i < requests && !t.Failed(); i++ {
			c.expect(200, strings.Repeat("0123456789", 1000))
		}
	})
}

func TestIdleStrangersMakeWayAndTrustedConnectionsStay(t *testing.T) {
	limits := roomy
	limits.Connections = 32
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		honest, first := s.trusted(), s.dial()
		for i := range 3 * limits.Connections {
			if stranger := s.dial(); i%2 == 0 {
				stranger.send(post("", "X-Stranger: 1")).expect(200, "")
			}
		}
		s.trusted()
		honest.send(post("still here")).expect(200, "still here")
		first.expect(503, ErrCrowded.Error()).expectEnd()
	})
}

func TestStrangersHaveALimitOfTheirOwn(t *testing.T) {
	limits := roomy
	limits.Strangers = 16
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		var honest []*client
		for range 2 * limits.Strangers {
			honest = append(honest, s.trusted())
		}
		first := s.dial()
		for range 2 * limits.Strangers {
			s.dial()
		}
		first.expect(503, ErrCrowded.Error()).expectEnd()
		for _, c := range append(honest, s.trusted()) {
			c.send(post("still here")).expect(200, "still here")
		}
	})
}

func TestARushOfStrangersLeavesANewcomerTheTimeToSpeak(t *testing.T) {
	limits := roomy
	limits.Strangers, limits.FirstRequest = 16, time.Hour
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		s.trusted() // the server has started
		first := s.dial()
		for range 2 * limits.Strangers {
			conn, err := net.Dial("tcp", s.address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
		}
		time.Sleep(2 * lastWordsTimeout) // in which it would have been evicted
		first.send(post("still here")).expect(200, "still here")
	})
}

func TestIdleTrustedConnectionsMakeWayToo(t *testing.T) {
	limits := roomy
	limits.Connections = 32
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		busy, first := s.trusted(), s.trusted()
		for range 3 * limits.Connections {
			s.trusted()
			busy.send(post("a")).expect(200, "a")
		}
		first.expect(503, ErrCrowded.Error()).expectEnd()
	})
}

func TestAResponseIsLetGoWhetherItsClientReadsOrLeaves(t *testing.T) {
	const response = 8 << 20
	for _, reads := range []bool{true, false} {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			var sent sync.Map // by the test's name
			everyWay(t, roomy, func(x *Exchange) bool {
				if done, ok := sent.Load(string(x.Header.Get("x-test"))); ok {
					x.Sent = func() { close(done.(chan struct{})) }
				}
				return echo(x)
			}, func(t *testing.T, s *site) {
				done := make(chan struct{})
				sent.Store(t.Name(), done)
				c := s.trusted().send(post("x", fmt.Sprint("X-Times: ", response), "X-Test: "+t.Name()))
				if c.in.Peek(1); reads {
					c.expect(200, strings.Repeat("x", response))
				} else {
					c.Close()
				}
				select {
				case <-done:
				case <-time.After(patience):
					t.Error("the handler was never told")
				}
			})
		})
	}
}

func TestAResponseIsNotCutShortWhileIdleConnectionsCanMakeWay(t *testing.T) {
	const response = 8 << 20
	limits := roomy
	limits.Connections = 32
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		slow := s.trusted().send(post("x", fmt.Sprint("X-Times: ", response)))
		slow.in.Peek(1)
		for range 2 * limits.Connections {
			s.trusted()
		}
		time.Sleep(2 * lastWordsTimeout)
		slow.expect(200, strings.Repeat("x", response))
	})
}

func TestClientsThatTakeTooLongAreCutOff(t *testing.T) {
	short.Skip(t)
	limits := roomy
	limits.Transfer, limits.Idle = time.Second, 2*time.Second
	everyWayAlone(t, limits, echo, func(t *testing.T, s *site) {
		const response = 32 << 20
		silent, idler := s.dial(), s.trusted()
		deaf := s.trusted().send(post("x", fmt.Sprint("X-Times: ", response)))
		deaf.in.Peek(1)
		small, large := s.trusted().send(post("small")[:20]), s.trusted().send(post(strings.Repeat("x", 1<<20))[:1<<16])
		for _, c := range []*client{small, large} {
			c.expect(503, ErrTooSlow.Error()).Close()
		}
		if s.trusted().expectEnd()+silent.expectEnd()+idler.expectEnd() > 0 {
			t.Error("an idle connection was sent something")
		}
		if deaf.expectEnd() > response {
			t.Error("a response was kept for a client that didn't read it")
		}
	})
}

// Reading a request can take a write: "100 Continue", or an answer of TLS's. Enough unread responses make any write wait.
func TestAClientThatBlocksAWriteInMidRequestIsCutOff(t *testing.T) {
	t.Parallel()
	s := &Server{Handler: echo, Limits: roomy}
	s.Limits.Transfer = 100 * time.Millisecond
	s.roster = newRoster(s.Limits, 1024)
	go s.roster.watch(t.Context())
	near, far := net.Pipe() // which has no room for what isn't being read
	defer far.Close()
	s.admit(newcomer{near, <-s.roster.free})
	io.WriteString(far, post("a", "Expect: 100-continue"))
	far.SetWriteDeadline(time.Now().Add(patience))
	if _, err := io.WriteString(far, "more"); err != io.ErrClosedPipe {
		t.Errorf("the connection stayed open: %v", err)
	}
}

func TestARequestInHandIsAnsweredBeforeTheServerStops(t *testing.T) {
	var held sync.Map // by the request's body
	everyWay(t, roomy, func(x *Exchange) bool {
		taken, hold := held.Load(string(x.Body))
		if echo(x); hold {
			taken.(chan *Exchange) <- x
		}
		return !hold
	}, func(t *testing.T, s *site) {
		taken := make(chan *Exchange, 1)
		held.Store(t.Name(), taken)
		idler, c := s.trusted(), s.trusted().send(post(t.Name()))
		x := <-taken
		go s.stop()
		idler.expectEnd()
		x.Finish()
		c.expect(200, t.Name()).expectEnd()
	})
}

func TestAResponseThatHasBegunOutlastsTheDrain(t *testing.T) {
	const response = 8 << 20
	limits := roomy
	limits.Drain = time.Millisecond
	everyWay(t, limits, echo, func(t *testing.T, s *site) {
		slow := s.trusted().send(post("x", fmt.Sprint("X-Times: ", response)))
		slow.in.Peek(1)
		drained := make(chan struct{})
		go func() { s.stop(); close(drained) }()
		select {
		case <-drained:
			t.Error("the process would have ended in the middle of a response")
		case <-time.After(3 * lastWordsTimeout):
		}
		slow.expect(200, strings.Repeat("x", response)).expectEnd()
		<-drained
	})
}

// An SDK writes the head and the body apart, so the stop may come between them.
func TestARequestThatIsArrivingIsServedBeforeTheServerStops(t *testing.T) {
	everyWayAlone(t, roomy, echo, func(t *testing.T, s *site) {
		head := strings.TrimSuffix(post("body"), "body")
		idler, prompt, stalled := s.trusted(), s.trusted().send(head), s.trusted().send(head)
		for begun := 0; begun < 2; time.Sleep(time.Millisecond) {
			begun = 0
			for c := range s.roster.all {
				if c.phase.Load() == reading {
					begun++
				}
			}
		}
		go s.stop()
		idler.expectEnd()
		prompt.send("body").expect(200, "body").expectEnd()
		stalled.expect(503, ErrStopping.Error()).expectEnd()
	})
}

// Whatever is called plain, net/http must read the same way or not at all.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{post("abc"), post("", "X-A:  b \t", "x-a: c"), post("a", "Content-Length: 1"), post("a", "X-A: b", " folded"), post("a", "Transfer-Encoding: chunked")} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var h Header
		form, head, body := h.parse(bytes.Clone(text))
		rest := bytes.NewReader(text)
		in := bufio.NewReader(rest)
		theirs, err := http.ReadRequest(in)
		if form != plain || err != nil {
			return
		}
		if int64(body) != theirs.ContentLength || head != len(text)-rest.Len()-in.Buffered() || theirs.Close {
			t.Fatalf("a head of %d bytes and a body of %d, against %+v", head, body, theirs)
		}
		theirs.Header.Set("Host", theirs.Host)
		for _, f := range h.fields {
			if ours := h.PeekBytes(f.name); !bytes.Equal(ours, sigv4.Normalize([]byte(theirs.Header.Get(string(f.name))))) {
				t.Errorf("%s is %q, against %q", f.name, ours, theirs.Header.Get(string(f.name)))
			}
		}
	})
}

func TestDispersingClosesEachOpenConnectionAfterAnAnswerAndSparesNewOnes(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		old := s.trusted()
		s.Disperse()
		old.send(post("one more")).expect(200, "one more").expectEnd()
		s.trusted().send(post("again")).expect(200, "again")
	})
}
