package access

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"heatsink/internal/cli/cluster"
	control "heatsink/internal/control/client"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// While none is elected, the elected process's address is empty. A router may name any address as silent.
func TestNoCallIsRelayedWhileNoProcessIsElected(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 3})
	controls := c.Members(cluster.Control)
	controls[1].Kill()
	controls[2].Kill()
	conn := must(link.Dial(controls[0].Address, must(secrets.Load(c.Secrets(), secrets.Router)).TLS(secrets.Control)))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(Patiently(t), control.SilentHeader, "")
	Check(t, workload.Until(ctx, func() error {
		Check(t, controls[0].Crashed())
		var trailer metadata.MD
		_, err := wire.NewControlClient(conn).DescribeTable(ctx, &wire.TableName{}, grpc.Trailer(&trailer))
		if hint := trailer.Get(control.ElectedTrailer); status.Code(err) == codes.Unavailable && len(hint) == 1 && hint[0] == "" {
			return nil
		}
		return fmt.Errorf("it has yet to say that none is elected: %v", err)
	}))
}
