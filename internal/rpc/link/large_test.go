package link

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
)

// A slowConn takes a microsecond for each byte.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Microsecond)
	return c.Conn.Write(p)
}

// A slowLink joins an outbox to a receiver as a node does.
type slowLink struct {
	*Outbox[*wire.Reply]
	in *frames[wire.RequestBatch, wire.ReplyBatch]
}

func newSlowLink(t *testing.T, ordered bool) slowLink {
	near, far := net.Pipe()
	out := newFrames[wire.ReplyBatch, wire.RequestBatch](slowConn{near}, &socket{}, tls.ConnectionState{})
	o := NewOutbox[*wire.Reply](outbox.Limits{Count: 100, Bytes: 4 << 20, BatchBytes: 1 << 20, Ordered: ordered})
	send := func(replies []*wire.Reply) error { return out.Send(&wire.ReplyBatch{Replies: replies}) }
	go o.SendLarge(t.Context(), send)
	go func() {
		for batch, open := o.Take(nil); open && send(batch) == nil; batch, open = o.Take(nil) {
		}
	}()
	t.Cleanup(func() {
		o.Close()
		near.Close()
		time.Sleep(time.Minute)
	})
	return slowLink{o, newFrames[wire.RequestBatch, wire.ReplyBatch](far, &socket{}, tls.ConnectionState{})}
}

func (l slowLink) put(flow, id uint64, size int) (dropped bool) {
	return l.Put(queue.Flow{ID: flow}, &wire.Reply{Id: id, Body: bytes.Repeat([]byte{byte(id)}, size)}, size) != nil
}

func (l slowLink) receive(t *testing.T, n int) (ids []uint64) {
	for len(ids) < n {
		for _, r := range must(l.in.Recv()).Replies {
			if ids = append(ids, r.Id); bytes.Count(r.Body, []byte{byte(r.Id)}) != len(r.Body) {
				t.Fatalf("the body of %d has changed", r.Id)
			}
		}
	}
	return ids
}

func TestASmallItemWaitsForOnePieceOfALargeOne(t *testing.T) {
	for ordered, want := range map[bool][]uint64{false: {2, 3, 4, 5, 1}, true: {3, 4, 5, 1, 2}} {
		t.Run(fmt.Sprint("ordered=", ordered), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newSlowLink(t, ordered)
				l.put(1, 1, 1<<20)
				time.Sleep(time.Millisecond)
				began := time.Now()
				l.put(1, 2, 10)
				l.put(2, 3, 10)
				got := l.receive(t, slices.Index(want, 3)+1)
				if waited := time.Since(began); waited > 2*pieceBytes*time.Microsecond {
					t.Errorf("waited for %d bytes", waited/time.Microsecond)
				}
				l.put(2, 4, pieceBytes) // together these are in pieces too
				l.put(2, 5, pieceBytes)
				if got = append(got, l.receive(t, len(want)-len(got))...); !slices.Equal(got, want) {
					t.Errorf("the items came as %v, want %v", got, want)
				}
			})
		})
	}
}

func TestLargeItemsThatNobodyReadsAreBoundedAndLeaveRoomForSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, taken := newSlowLink(t, true), 0
		for range 20 {
			if !l.put(1, 1, 1<<20) {
				taken++
			}
			synctest.Wait()
		}
		if taken != 5 || l.put(2, 2, 10) {
			t.Errorf("%d large items were taken, want 4 and the one being sent; or the small one was not", taken)
		}
	})
}

func TestALargeItemDoesNotPassASmallOneThatIsBeingSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, sent := NewOutbox[string](outbox.Messages), make(chan string, 2)
		defer o.Close()
		o.Put(queue.Flow{}, "small", 1)
		o.Put(queue.Flow{}, "large", 1<<20)
		go o.SendLarge(t.Context(), func(items []string) error { sent <- items[0]; return nil })
		go o.Pump(evloop.None, func(_ *evloop.Task, items []string) (time.Duration, error) {
			time.Sleep(time.Millisecond)
			sent <- items[0]
			return 0, nil
		})
		if first, second := <-sent, <-sent; first != "small" {
			t.Errorf("the %s one went before the %s one", first, second)
		}
	})
}
