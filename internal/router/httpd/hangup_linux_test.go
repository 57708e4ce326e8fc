package httpd

import (
	"net/http"
	"testing"
	"time"
)

func TestAHandlerCanTellThatItsClientHasHungUp(t *testing.T) {
	held := make(chan *Exchange, 1)
	hold := func(x *Exchange) bool {
		if string(x.Body) != "hold" {
			return echo(x)
		}
		held <- x
		return false
	}
	everyWayAlone(t, roomy, hold, func(t *testing.T, s *site) {
		c := s.trusted().send(post("hold"))
		x := <-held
		x.Status = http.StatusOK
		defer x.Finish()
		if c.send(post("unread")); x.ClientGone() {
			t.Fatal("a client that waits was taken for gone")
		}
		c.Conn.Close()
		for end := time.Now().Add(patience); !x.ClientGone(); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal("its hang-up went unnoticed")
			}
		}
	})
}

func TestAHandlerCanTellHowLongARequestLayUnread(t *testing.T) {
	const pause = 100 * time.Millisecond
	held := make(chan *Exchange, 1)
	hold := func(x *Exchange) bool {
		if string(x.Body) != "hold" {
			return echo(x)
		}
		held <- x
		return false
	}
	everyWayAlone(t, roomy, hold, func(t *testing.T, s *site) {
		sent := time.Now()
		s.trusted().send(post("hold"))
		x := <-held
		x.Status = http.StatusOK
		defer x.Finish()
		for end := time.Now().Add(patience); x.Unread(0) < pause; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("it has lain for %v, and the kernel says %v", time.Since(sent), x.Unread(0))
			}
		}
		if unread := x.Unread(time.Hour); unread != 0 {
			t.Errorf("%v of the time in hand was taken for unread", unread)
		}
	})
}
