package httpd

import (
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"
)

func TestAnEvictedBodyIsLetGoAndRefusedWithoutATurn(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		const begun = 2 * BufferBytes
		request := post(strings.Repeat("x", 2*begun))
		stranger := s.dial().send(request[:begun])
		s.awaitABody()
		awaitQueue, leave := s.takeTheOnlyTurn(s.roster.turns)
		defer leave()
		stranger.send(request[begun:][:1])
		awaitQueue(1)

		other := new(conn)
		s.roster.bodies.hold(other, int(roomy.Bodies))
		s.roster.bodies.hold(other, 0)
		stranger.expect(503, ErrNoMemory.Error()).Close()
	})
}

func (s *site) awaitABody() {
	held := func() int64 {
		s.roster.bodies.mu.Lock()
		defer s.roster.bodies.mu.Unlock()
		return s.roster.bodies.used
	}
	for began := time.Now(); held() == 0; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			s.t.Fatal("no body is held")
		}
	}
}

func TestAPageThatIsEvictedWhileItWaitsForItsTurnIsNotServed(t *testing.T) {
	everyWay(t, roomy, echo, func(t *testing.T, s *site) {
		browser := s.trusted()
		awaitQueue, leave := s.takeTheOnlyTurn(s.roster.turns)
		defer leave()
		browser.send("GET /page HTTP/1.1\r\nHost: x\r\n\r\n")
		awaitQueue(1)
		for c := range s.roster.all {
			c.evict(ErrNoMemory)
		}
		browser.expect(503, ErrNoMemory.Error()).Close()
	})
}

// No budget counts them, so they must not count as live either. The test runs alone, or others would borrow them.
func TestSpareBuffersDoNotOutliveACollection(t *testing.T) {
	var held []*[]byte
	var spare []weak.Pointer[byte]
	for range 64 {
		buffer := borrow(4 * BufferBytes)
		held, spare = append(held, buffer), append(spare, weak.Make(&(*buffer)[:1][0]))
	}
	runtime.GC() // so that none is under way
	for _, buffer := range held {
		giveBack(buffer)
	}
	runtime.GC()
	live := 0
	for _, buffer := range spare {
		if buffer.Value() != nil {
			live++
		}
	}
	if live > len(spare)/4 { // the collector may take a stale word on a stack for a pointer
		t.Errorf("%d of %d are live", live, len(spare))
	}
}

// Otherwise a few clients with large items would have the collector running all the time.
func TestSpareBuffersAreUsedAgain(t *testing.T) {
	const uses = 1000
	seen := map[*[]byte]bool{}
	for range uses {
		buffer := borrow(4 * BufferBytes)
		seen[buffer] = true
		giveBack(buffer)
	}
	if len(seen) > uses/2 { // under the race detector a pool drops a quarter
		t.Errorf("%d uses took %d buffers", uses, len(seen))
	}
}
