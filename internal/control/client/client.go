// Package client finds the elected control process and calls it.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

// Metadata that client and server exchange.
const (
	// CallHeader carries a random number that every try of one call repeats, so that
	// control can tell a second try from a second call.
	CallHeader = "heatsink-call"
	// ElectedTrailer comes with a refusal, and names the process to ask instead, or is Self. It comes with a relayed answer too.
	ElectedTrailer = "heatsink-elected"
	// AwaitedTrailer comes with the refusal of a process that can't join the catalog, and says why.
	AwaitedTrailer = "heatsink-awaited-bin"
	Self           = "self"
	// SilentHeader names the processes that have stopped answering the caller. If one of them is elected, another relays the call.
	SilentHeader = "heatsink-silent"
)

const (
	// WatchHold is how long control keeps a Watch that has nothing to tell.
	WatchHold = 2 * time.Second
	// patience is how long a process may be silent before another is tried as well.
	// A paused process accepts calls and never answers them.
	patience = 300 * time.Millisecond
	// silentAfter is how long a process may answer none of a client's calls, and still be only busy. Members report
	// every second, which waits for no commit. Relaying to a process that is merely slow would triple its work.
	silentAfter = 2 * time.Second
	// storePatience is how long a call is repeated while control blames the store of backups. No election will mend that,
	// and a caller with several routers gives each too little time to hear the reason otherwise.
	storePatience = 4 * time.Second
	// Pauses between rounds of refusals. Their cap is what 800 waiting processes
	// cost a control that comes back: about 2,000 calls a second.
	firstPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
)

// A Client offers the calls of control.proto. Each keeps trying until control has
// answered or the context ends, and then fails with codes.Unavailable. A change is
// made at most once however many tries it takes. It is safe for concurrent use.
type Client struct {
	wire.ControlClient
	*failover
}

// Dial returns at once; connections are made when they are first needed.
func Dial(addresses []string, config *tls.Config) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("--control must name the control processes")
	}
	f := &failover{addresses: addresses, mismatches: make([]atomic.Pointer[error], len(addresses))}
	f.unanswered = make([]atomic.Pointer[time.Time], len(addresses))
	f.answered = make([]atomic.Pointer[time.Time], len(addresses))
	f.complaints.Interval = 10 * time.Second
	f.favourite.Store(rand.Int32N(int32(len(addresses))))
	for _, address := range addresses {
		conn, err := link.Dial(address, link.To(address, config), link.GivingUpDeadConnections())
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.conns = append(f.conns, conn)
	}
	return &Client{wire.NewControlClient(f), f}, nil
}

// failover is one connection to whichever process is elected.
type failover struct {
	addresses  []string
	conns      []*grpc.ClientConn
	favourite  atomic.Int32                // who answered last
	unanswered []atomic.Pointer[time.Time] // for each process, when it was first tried since it last answered
	answered   []atomic.Pointer[time.Time] // and when that was

	mismatches []atomic.Pointer[error] // of secrets, as the latest try of each process found
	complaints rate.Sometimes
}

// Close ends the calls in progress.
func (f *failover) Close() (err error) {
	for _, conn := range f.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// NewStream completes grpc.ClientConnInterface. Control has no streams.
func (f *failover) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, errors.ErrUnsupported
}

type answer struct {
	from    int
	reply   proto.Message
	err     error
	elected string
}

// Invoke tries one process after another, at most one try on each at a time. It moves on
// after a refusal or a silence, but leaves the silent try running: that process may only be slow.
func (f *failover) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, CallHeader, strconv.FormatUint(max(rand.Uint64(), 1), 10)))
	defer cancel()
	silence := patience
	if method == wire.Control_Watch_FullMethodName {
		silence += WatchHold
	}
	var (
		answers  = make(chan answer, len(f.conns))
		trying   = make([]bool, len(f.conns))
		refused  = make([]bool, len(f.conns)) // in this round
		next     = int(f.favourite.Load())
		timer    = time.NewTimer(0)
		began    = time.Now()
		refusals int
		reason   = "no elected control process could be reached"
	)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return status.Error(codes.Unavailable, f.Explain(fmt.Errorf("control is unavailable: %s", reason)).Error())
		case <-timer.C:
			if i := firstIdle(trying, next); i >= 0 {
				trying[i], next = true, i+1
				go f.try(ctx, i, method, request, reply.(proto.Message).ProtoReflect().Type().New().Interface(), answers)
			}
			timer.Reset(silence)
		case a := <-answers:
			trying[a.from] = false
			if ctx.Err() != nil || status.Code(a.err) == codes.DeadlineExceeded {
				continue
			}
			if status.Code(a.err) != codes.Unavailable {
				f.favour(method, a)
				proto.Merge(reply.(proto.Message), a.reply)
				return a.err
			}
			named := slices.Index(f.addresses, a.elected)
			if a.elected == Self {
				next, reason = a.from, status.Convert(a.err).Message()
				if strings.HasPrefix(reason, wire.StoreTrouble) && time.Since(began) > storePatience {
					return a.err
				} else if strings.HasPrefix(reason, wire.ClockDisputed) && refusals == 0 && !slices.Contains(trying, true) { // so no other try has had an effect
					return status.Error(codes.Aborted, reason)
				}
			} else if named >= 0 && !refused[named] {
				next = named
			}
			if refused[a.from], refusals = true, refusals+1; refusals%len(f.conns) == 0 {
				clear(refused) // followers go on naming a leader that has died, so each round tries all
			}
			if named >= 0 && trying[named] { // it is most likely busy, and every try sends the whole request again
				timer.Reset(patience)
			} else {
				timer.Reset(pause(refusals - len(f.conns)))
			}
		}
	}
}

// favour notes whom to try first. After a node's report that was relayed it is still the elected process, or a mended link would go unnoticed.
func (f *failover) favour(method string, a answer) {
	if i := slices.Index(f.addresses, a.elected); i >= 0 && method == wire.Control_Report_FullMethodName {
		a.from = i
	}
	f.favourite.Store(int32(a.from))
}

func (f *failover) try(ctx context.Context, i int, method string, request any, reply proto.Message, answers chan<- answer) {
	var trailer metadata.MD
	f.unanswered[i].CompareAndSwap(nil, new(time.Now()))
	err := f.conns[i].Invoke(f.namingTheSilent(ctx), method, request, reply, grpc.Trailer(&trailer))
	if len(trailer) > 0 || err == nil {
		f.unanswered[i].Store(nil)
		f.answered[i].Store(new(time.Now()))
	} else if ctx.Err() == nil {
		f.answered[i].Store(nil)
	}
	if ctx.Err() == nil {
		f.noteHandshake(i, err)
	}
	answers <- answer{i, reply, err, strings.Join(trailer.Get(ElectedTrailer), "")}
}

func (f *failover) namingTheSilent(ctx context.Context) context.Context {
	for i, address := range f.addresses {
		if since := f.unanswered[i].Load(); since != nil && time.Since(*since) > silentAfter {
			ctx = metadata.AppendToOutgoingContext(ctx, SilentHeader, address)
		}
	}
	return ctx
}

// Running returns the processes that have lately answered, if only with a refusal. While none is elected, calls try them all.
func (f *failover) Running() (addresses []string) {
	for i, address := range f.addresses {
		if at := f.answered[i].Load(); at != nil && time.Since(*at) < 2*silentAfter {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Conn returns the connection to one process, or nil if there is none at that address.
func (f *failover) Conn(address string) *grpc.ClientConn {
	if i := slices.Index(f.addresses, address); i >= 0 {
		return f.conns[i]
	}
	return nil
}

// firstIdle returns the first process, counting round from start, that has no try running, or -1.
func firstIdle(trying []bool, start int) int {
	for i := range trying {
		if at := (start + i) % len(trying); !trying[at] {
			return at
		}
	}
	return -1
}

// pause grows with the refusals that came after every process had been tried once.
func pause(refusals int) time.Duration {
	if refusals < 0 {
		return 0
	}
	limit := min(firstPause<<min(refusals/2, 8), longestPause)
	return limit/2 + rand.N(limit/2)
}
