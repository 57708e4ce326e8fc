package link

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

func TestOnlyTheProcessThatIsMeantAnswers(t *testing.T) {
	config, group, longest := newCluster(t), []string{"a:1", "b:1", "c:1"}, strings.Repeat("n", 253)+":65535"
	for name, c := range map[string]struct {
		server, dialler *tls.Config
		answers         bool
	}{
		"it is meant":                 {As("a:1", config), To("a:1", config), true},
		"by the longest name":         {As(longest, config), To(longest, config), true},
		"another is meant":            {As("a:1", config), To("b:1", config), false},
		"a tool means nobody":         {As("a:1", config), config, true},
		"an older server":             {config, To("a:1", config), true},
		"it is meant, of its group":   {AsOneOf(group, "a:1", config), To("a:1", config), true},
		"another of its group":        {AsOneOf(group, "a:1", config), To("b:1", config), false},
		"an alias or a load balancer": {AsOneOf(group, "a:1", config), To("control:1", config), true},
	} {
		t.Run(name, func(t *testing.T) {
			_, address := serve(t, c.server)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			// ErrRefused would say that the process that is meant has gone, and it may be well.
			if _, err := Requests.Open(ctx, address, c.dialler); (err == nil) != c.answers || errors.Is(err, ErrRefused) {
				t.Errorf("a stream: %v", err)
			}
			conn := must(Dial(address, c.dialler))
			defer conn.Close()
			want := map[bool]codes.Code{true: codes.Unimplemented, false: codes.Unavailable}[c.answers]
			if _, err := wire.NewNodeClient(conn).Admin(ctx, &wire.AdminRequest{}); status.Code(err) != want {
				t.Errorf("a call: %v", err)
			}
		})
	}
}
