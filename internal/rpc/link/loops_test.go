package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/listen"
)

type requestStream = Stream[wire.RequestBatch, wire.ReplyBatch]

// loopedEcho serves streams that answer each request with its ID and body, and returns how to open one.
// Both ends of all of them share one loop, so whatever blocks on it stops them all.
func loopedEcho(t *testing.T) (loops *evloop.Loops, open func(context.Context) requestStream) {
	loops, config := must(evloop.Start(1)), newCluster(t)
	t.Cleanup(loops.Close)
	server := NewStreamServer(config, Requests.Handle(func(_ context.Context, stream Stream[wire.ReplyBatch, wire.RequestBatch]) error {
		Adopt(loops, stream)
		return Receive(stream, func(task *evloop.Task, batch *wire.RequestBatch) error {
			if batch.Ping {
				return errors.New("no pings here")
			}
			out := &wire.ReplyBatch{}
			for _, r := range batch.Requests {
				out.Replies = append(out.Replies, &wire.Reply{Id: r.Id, Body: r.Body})
			}
			return Send(task, stream, out)
		})
	}))
	listener := must(listen.TCP("127.0.0.1:0", listen.ForMembers()))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return loops, func(ctx context.Context) requestStream {
		stream := must(Requests.Open(ctx, listener.Addr().String(), config))
		Adopt(loops, stream)
		return stream
	}
}

// exchange sends requests of all sizes by both senders, and checks that each comes back once and whole.
func exchange(ctx context.Context, loops *evloop.Loops, stream requestStream) error {
	const count = 1000
	o := NewOutbox[*wire.Request](outbox.Requests)
	defer o.Close()
	go o.SendLarge(ctx, func(large []*wire.Request) error { return stream.Send(&wire.RequestBatch{Requests: large}) })
	go o.Pump(loops, func(task *evloop.Task, small []*wire.Request) (time.Duration, error) {
		return rand.N(2*time.Millisecond) - time.Millisecond, Send(task, stream, &wire.RequestBatch{Requests: small})
	})
	text, awaited := make([]byte, 1<<20), map[uint64][]byte{}
	must(rand.NewChaCha8([32]byte{}).Read(text))
	var requests []*wire.Request
	for id := range uint64(count) {
		awaited[id] = text[id:][:rand.IntN(1<<rand.IntN(19))]
		requests = append(requests, &wire.Request{Id: id, Body: awaited[id]})
	}
	go func() {
		for _, r := range requests {
			if o.Put(queue.Flow{ID: r.Id % 3}, r, len(r.Body)); rand.IntN(20) == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	}()
	errAllCame := errors.New("all came")
	err := Receive(stream, func(_ *evloop.Task, batch *wire.ReplyBatch) error {
		for _, r := range batch.Replies {
			if want, ok := awaited[r.Id]; !ok || !bytes.Equal(r.Body, want) {
				return fmt.Errorf("%d came twice, or has changed", r.Id)
			}
			if delete(awaited, r.Id); len(awaited) == 0 {
				return errAllCame
			}
		}
		return nil
	})
	if err != errAllCame {
		return fmt.Errorf("with %d still to come: %w", len(awaited), err)
	}
	return nil
}

func TestAStreamThatNobodyReadsIsBoundedAndHoldsUpNoOtherOnItsLoop(t *testing.T) {
	loops, open := loopedEcho(t)
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	deaf, task := open(ctx), loops.NewTask()
	var sent atomic.Int64
	ended := make(chan error)
	go func() {
		batch := &wire.RequestBatch{Requests: []*wire.Request{{Body: make([]byte, 10_000)}}}
		ended <- task.Run(func() (err error) {
			for ; err == nil; sent.Add(10_000) {
				err = Send(task, deaf, batch)
			}
			return err
		})
	}()
	soon, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for last := int64(-1); sent.Load() != last; {
		last = sent.Load()
		if err := exchange(soon, loops, open(soon)); err != nil {
			t.Fatal(err)
		}
		if last > 128<<20 {
			t.Fatalf("%d bytes were taken, which is more than the kernel holds", last)
		}
	}
	select {
	case err := <-ended:
		t.Fatalf("the sender failed, and didn't wait: %v", err)
	default:
	}
	hangUp()
	<-ended
}

func TestAnAdoptedStreamTellsWhyItEnded(t *testing.T) {
	_, open := loopedEcho(t)
	ignore := func(*evloop.Task, *wire.ReplyBatch) error { return nil }
	stream := open(t.Context())
	if err := stream.Send(&wire.RequestBatch{Ping: true}); err != nil {
		t.Fatal(err)
	}
	if err := Receive(stream, ignore); !strings.Contains(err.Error(), "no pings here") {
		t.Errorf("the handler's error came as: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	stream = open(ctx)
	time.AfterFunc(20*time.Millisecond, cancel)
	if err := Receive(stream, ignore); ctx.Err() == nil {
		t.Errorf("it ended before it was cancelled: %v", err)
	}
}

func TestASlowReaderIsBehindUntilItHasEmptiedItsSocket(t *testing.T) {
	const backlog, pause = 100, 2 * time.Millisecond
	loops, open := loopedEcho(t)
	if loops == evloop.None {
		t.Skip("no socket is adopted here")
	}
	stream := open(t.Context())
	send := func(bytes int) error {
		return stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{Body: make([]byte, bytes)}}})
	}
	errCaughtUp := errors.New("it has caught up")
	awaited, rounds, wasBehind := 1, 0, false
	err := errors.Join(send(1), Receive(stream, func(task *evloop.Task, _ *wire.ReplyBatch) (err error) {
		task.Aside()
		time.Sleep(pause)
		wasBehind = wasBehind || Behind(stream) >= 10*pause
		if awaited--; awaited > 0 {
			return nil
		}
		switch rounds++; {
		case rounds > 20:
			return fmt.Errorf("it has been behind: %t, and is now by %v", wasBehind, Behind(stream))
		case !wasBehind:
			for ; awaited < backlog && err == nil; awaited++ {
				err = send(500)
			}
			return err
		case Behind(stream) > 0:
			awaited = 1
			return send(1)
		}
		return errCaughtUp
	}))
	if !errors.Is(err, errCaughtUp) {
		t.Error(err)
	}
}
