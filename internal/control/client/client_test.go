package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A behaviour is how one control process answers DescribeTable. A nil one isn't running.
type behaviour func(context.Context) (*wire.Table, error)

type fake struct {
	wire.UnimplementedControlServer
	behave behaviour
}

func (f fake) DescribeTable(ctx context.Context, _ *wire.TableName) (*wire.Table, error) {
	return f.behave(ctx)
}

// dial returns a client that tries the first process first.
func dial(t *testing.T, behaviours ...behaviour) *Client {
	keys, err := secrets.Init(t.TempDir(), "", "")
	if err != nil {
		t.Fatal(err)
	}
	router, err := keys.As(secrets.Router)
	if err != nil {
		t.Fatal(err)
	}
	var addresses []string
	for _, behave := range behaviours {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		if addresses = append(addresses, listener.Addr().String()); behave == nil {
			listener.Close()
			continue
		}
		server := link.NewServer(keys.TLS(secrets.Router))
		wire.RegisterControlServer(server, fake{behave: behave})
		go server.Serve(listener)
		t.Cleanup(server.Stop)
	}
	c, err := Dial(addresses, router.TLS(secrets.Control))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.favourite.Store(0)
	return c
}

func TestACallPassesPausedAndDeadProcessesAsOneCall(t *testing.T) {
	calls := make(chan string, 2)
	note := func(ctx context.Context) { calls <- metadata.ValueFromIncomingContext(ctx, CallHeader)[0] }
	reached := make(chan struct{})
	paused := func(ctx context.Context) (*wire.Table, error) {
		note(ctx)
		close(reached)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	elected := func(ctx context.Context) (*wire.Table, error) {
		note(ctx)
		<-reached
		return &wire.Table{Name: "players"}, nil
	}
	c := dial(t, paused, nil, elected)
	if table, err := c.DescribeTable(t.Context(), &wire.TableName{}); table.GetName() != "players" {
		t.Fatal(table, err)
	}
	if first, second := <-calls, <-calls; first != second || c.favourite.Load() != 2 {
		t.Errorf("tries carried %s and %s, and the next call starts at %d", first, second, c.favourite.Load())
	}
}

func TestASlowAnswerIsNotGivenUpAndAnErrorIsAnAnswer(t *testing.T) {
	asked := make(chan struct{}, 1)
	slow := func(context.Context) (*wire.Table, error) {
		<-asked
		return nil, status.Error(codes.NotFound, "no such table")
	}
	follower := func(context.Context) (*wire.Table, error) {
		select {
		case asked <- struct{}{}:
		default:
		}
		return nil, status.Error(codes.Unavailable, "not elected")
	}
	if _, err := dial(t, slow, follower, follower).DescribeTable(t.Context(), &wire.TableName{}); status.Code(err) != codes.NotFound {
		t.Error(err)
	}
}

func TestGivingUpSaysWhatTheElectedProcessLacked(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	tries := 0
	c := dial(t, func(ctx context.Context) (*wire.Table, error) {
		if tries++; tries == 3 {
			cancel()
		}
		_ = grpc.SetTrailer(ctx, metadata.Pairs(ElectedTrailer, Self))
		return nil, status.Error(codes.Unavailable, "too few nodes")
	}, nil, nil)
	_, err := c.DescribeTable(ctx, &wire.TableName{})
	if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "too few nodes") {
		t.Error(err)
	}
}

func TestOnlyAProcessThatHasStoppedAnsweringIsNamedAsSilent(t *testing.T) {
	refusing := func(ctx context.Context) (*wire.Table, error) {
		_ = grpc.SetTrailer(ctx, metadata.Pairs(ElectedTrailer, ""))
		return nil, status.Error(codes.Unavailable, "not elected")
	}
	c := dial(t, nil, refusing, func(ctx context.Context) (*wire.Table, error) {
		if silent := metadata.ValueFromIncomingContext(ctx, SilentHeader); len(silent) == 1 {
			return &wire.Table{Name: silent[0]}, nil
		}
		return refusing(ctx)
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	began := time.Now()
	if table, err := c.DescribeTable(ctx, &wire.TableName{}); table.GetName() != c.addresses[0] || time.Since(began) < silentAfter {
		t.Errorf("after %v: %v, %v", time.Since(began), table, err)
	}
}
