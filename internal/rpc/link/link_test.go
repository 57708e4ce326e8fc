package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// echo answers each request with its own body.
func echo(_ context.Context, stream Stream[wire.ReplyBatch, wire.RequestBatch]) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(batch.Requests) == 0 {
			return errors.New("nothing to echo")
		}
		if err := stream.Send(&wire.ReplyBatch{Replies: []*wire.Reply{{Body: batch.Requests[0].Body}}}); err != nil {
			return err
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newCluster returns a router's configuration, which here serves as well.
func newCluster(t *testing.T) *tls.Config {
	return must(must(secrets.Init(t.TempDir(), "", "")).As(secrets.Router)).TLS(secrets.Router)
}

func serve(t *testing.T, config *tls.Config) (*StreamServer, string) {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), NewStreamServer(config, Requests.Handle(echo))
	wire.RegisterNodeServer(server, wire.UnimplementedNodeServer{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return server, listener.Addr().String()
}

func TestOnePortServesStreamsAndCalls(t *testing.T) {
	config := newCluster(t)
	_, address := serve(t, config)
	stream := must(Requests.Open(t.Context(), address, config))
	time.Sleep(connectTimeout + 200*time.Millisecond) // a stream must outlast its handshake's deadline
	if err := stream.Send(&wire.RequestBatch{}); err != nil {
		t.Fatal(err)
	}
	if _, err := stream.Recv(); err == nil || !strings.Contains(err.Error(), "nothing to echo") {
		t.Errorf("the handler's error came as: %v", err)
	}
	conn := must(Dial(address, config))
	defer conn.Close()
	if _, err := wire.NewNodeClient(conn).Admin(t.Context(), &wire.AdminRequest{}); status.Code(err) != codes.Unimplemented {
		t.Errorf("a call: %v", err)
	}
	if _, err := Peer.Open(t.Context(), address, config); err == nil {
		t.Error("opened a protocol that isn't served")
	}
}

func TestCancellingUnblocksASendThatNobodyReads(t *testing.T) {
	config := newCluster(t)
	_, address := serve(t, config)
	ctx, cancel := context.WithCancel(t.Context())
	stream := must(Requests.Open(ctx, address, config))
	time.AfterFunc(200*time.Millisecond, cancel)
	for batch := (&wire.RequestBatch{Requests: []*wire.Request{{Body: make([]byte, 1<<20)}}}); stream.Send(batch) == nil; {
	}
	if ctx.Err() == nil {
		t.Fatal("failed before it was cancelled")
	}
}

func TestMessagesOutliveTheBuffersThatCarriedThem(t *testing.T) {
	config := newCluster(t)
	_, address := serve(t, config)
	stream := must(Requests.Open(t.Context(), address, config))
	var sent, got [][]byte
	for i, size := range []int{1, 5000, 5000, 2 * windowBytes, 5000} {
		body := bytes.Repeat([]byte{byte(i)}, size)
		if err := stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{Body: body}}}); err != nil {
			t.Fatal(err)
		}
		sent, got = append(sent, body), append(got, must(stream.Recv()).Replies[0].Body)
	}
	if !slices.EqualFunc(sent, got, bytes.Equal) {
		t.Fatal("bodies changed")
	}
}

func TestStrangersAreKeptOut(t *testing.T) {
	config := newCluster(t)
	_, address := serve(t, config)
	anonymous := config.Clone()
	anonymous.GetClientCertificate = nil
	for name, config := range map[string]*tls.Config{"another cluster": newCluster(t), "no certificate": anonymous} {
		stream, err := Requests.Open(t.Context(), address, config)
		if err == nil {
			_ = stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{}}}) // Recv reports the failure
			_, err = stream.Recv()
		}
		if err == nil || errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDeathIsToldFromSilence(t *testing.T) {
	config := newCluster(t)
	server, address := serve(t, config)
	stream := must(Requests.Open(t.Context(), address, config))
	server.Stop()
	if _, err := stream.Recv(); err == nil {
		t.Fatal("the stream survived its server")
	}
	if _, err := Requests.Open(t.Context(), address, config); !errors.Is(err, ErrRefused) {
		t.Fatalf("dead: %v", err)
	}

	paused := must(net.Listen("tcp", "127.0.0.1:0")) // the kernel accepts for it, and that is all
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := Requests.Open(ctx, paused.Addr().String(), config); err == nil || errors.Is(err, ErrRefused) {
		t.Fatalf("paused: %v", err)
	}
}

func TestOutboxPutsColdFirstAndKeepsItRoom(t *testing.T) {
	o := NewOutbox[string](outbox.Limits{Count: 4, Bytes: 100, BatchBytes: 30})
	var dropped []string
	put := func(hot bool, size int, items ...string) {
		for _, item := range items {
			dropped = append(dropped, o.Put(queue.Flow{Hot: hot}, item, size)...)
		}
	}
	put(true, 10, "h1", "h2", "h3", "h4", "too many")
	put(false, 10, "c1", "c2")
	batch, _ := o.Take(nil)
	put(true, 95, "too big")
	unsent := o.Close()
	put(false, 1, "too late")
	if _, open := o.Take(nil); open || !slices.Equal(dropped, []string{"too many", "h4", "h3", "too big", "too late"}) ||
		!slices.Equal(batch, []string{"c1", "c2", "h1"}) || !slices.Equal(unsent, []string{"h2"}) {
		t.Fatalf("dropped %q, took %q, left %q", dropped, batch, unsent)
	}
}

func TestLingeringEndsWithTheGapOrAReasonToSend(t *testing.T) {
	const meanwhile, gap = time.Millisecond, 5 * time.Millisecond
	put := func(count, size int) func(*Outbox[int]) {
		return func(o *Outbox[int]) {
			for i := range count {
				o.Put(queue.Flow{Hot: i%2 == 0}, i, size)
			}
		}
	}
	for name, c := range map[string]struct {
		gap, want time.Duration
		happens   func(*Outbox[int])
	}{
		"no gap":        {0, 0, put(1, 1)},
		"a few items":   {gap, gap, put(outbox.FullBatch-1, 1)},
		"a full batch":  {gap, meanwhile, put(outbox.FullBatch, 1)},
		"a large item":  {gap, meanwhile, put(1, 1000)},
		"a ping":        {gap, meanwhile, (*Outbox[int]).Wake},
		"closing":       {gap, meanwhile, func(o *Outbox[int]) { o.Close() }},
		"an absurd gap": {time.Hour, liveness.MaxPace, put(1, 1)},
	} {
		synctest.Test(t, func(t *testing.T) {
			o, began := NewOutbox[int](outbox.Limits{Count: 1000, Bytes: 1000, BatchBytes: 1000}), time.Now()
			time.AfterFunc(meanwhile, func() { c.happens(o) })
			if o.Linger(c.gap); time.Since(began) != c.want {
				t.Errorf("%s: lingered for %v, want %v", name, time.Since(began), c.want)
			}
			o.Take(nil) // it must not sleep through what comes afterwards
		})
	}
}

func TestOutboxGivesBackEachItemOnceAndInOrder(t *testing.T) {
	const writers, each = 4, 5000
	o := NewOutbox[[2]int](outbox.Limits{Count: writers * each, Bytes: writers * each, BatchBytes: 7})
	var (
		wg     sync.WaitGroup
		unsent [][2]int
		closed = make(chan struct{})
	)
	for writer := range writers {
		wg.Go(func() {
			for i := range each {
				o.Put(queue.Flow{Hot: writer%2 == 0}, [2]int{writer, i}, 1)
			}
		})
	}
	go func() {
		wg.Wait()
		unsent = o.Close()
		close(closed)
	}()
	var taken [][2]int
	for open := true; open; {
		taken, open = o.Take(taken)
	}
	<-closed
	var next [writers]int
	for _, item := range append(taken, unsent...) {
		if item[1] != next[item[0]] {
			t.Fatalf("got %v, want number %d", item, next[item[0]])
		}
		next[item[0]]++
	}
	if len(taken)+len(unsent) != writers*each {
		t.Fatalf("got back %v", next)
	}
}
