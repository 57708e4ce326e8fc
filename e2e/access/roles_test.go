package access

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// TestEachRoleGetsOnlyThroughItsOwnDoors tries every call, stream and port with each role's certificate.
func TestEachRoleGetsOnlyThroughItsOwnDoors(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	control, node := c.Members(cluster.Control)[0].Address, c.Members(cluster.Node)[0].Address
	for _, role := range secrets.Roles {
		ctx, config := Patiently(t), must(secrets.Load(c.Secrets(), role)).TLS(secrets.Roles...)
		want := func(door string, opened bool, allowed ...secrets.Role) {
			if opened != slices.Contains(allowed, role) {
				t.Errorf("%s, with the %s certificate: opened is %v", door, role, opened)
			}
		}
		toControl, toNode := must(link.Dial(control, config)), must(link.Dial(node, config))
		defer toControl.Close()
		defer toNode.Close()
		try := func(conn *grpc.ClientConn, service grpc.ServiceDesc, allowed secrets.Role) {
			for _, m := range service.Methods {
				method := "/" + service.ServiceName + "/" + m.MethodName
				roles, special := exceptions[m.MethodName]
				if !special {
					roles = []secrets.Role{allowed}
				}
				// The body is garbage, so a call that is let in does nothing.
				err := conn.Invoke(ctx, method, garbage{}, &wire.Empty{}, grpc.WaitForReady(true))
				want(method, status.Code(err) != codes.PermissionDenied, roles...)
			}
		}
		try(toControl, wire.Control_ServiceDesc, secrets.Router)
		try(toControl, wire.Catalog_ServiceDesc, secrets.Control)
		try(toControl, wire.Relay_ServiceDesc, secrets.Control)
		try(toControl, wire.UsageFiles_ServiceDesc, secrets.Control)
		try(toControl, wire.Operator_ServiceDesc, secrets.Operator)
		try(toNode, wire.Node_ServiceDesc, secrets.Control)
		try(toNode, wire.BackupAgent_ServiceDesc, secrets.Control)
		try(toNode, wire.Operator_ServiceDesc, secrets.Operator)

		_, err := wire.NewNodeClient(toNode).Admin(ctx, &wire.AdminRequest{Ops: []*wire.AdminOp{
			{Table: 1, Kind: &wire.AdminOp_DescribeTable{DescribeTable: &wire.Empty{}}},
			{Table: 1, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}},
		}})
		want("dropping a table", err == nil, secrets.Control)
		want("requests for items", servesItems(ctx, node, config) == nil, secrets.Router)
		want("etcd's peer port", etcdAnswers(control, config), secrets.Control)
	}
}

var exceptions = map[string][]secrets.Role{
	"Report":       {secrets.Node},
	"ConfirmSpare": {secrets.Node},
	"Admin":        {secrets.Control, secrets.Router},
	"ReportMember": {secrets.Control, secrets.Router},
}

// garbage is no protocol buffer.
type garbage struct{ *wire.Empty }

func (garbage) SizeVT() int                                  { return 1 }
func (garbage) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, "\xff"), nil }

func servesItems(ctx context.Context, node string, config *tls.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := link.Requests.Open(ctx, node, config)
	if err == nil {
		err = probe(stream)
	}
	return err
}

func probe(stream link.Stream[wire.RequestBatch, wire.ReplyBatch]) error {
	if err := stream.Send(&wire.RequestBatch{Requests: []*wire.Request{{Table: 1, Kind: wire.Request_PROBE}}}); err != nil {
		return err
	}
	_, err := stream.Recv()
	return err
}

func etcdAnswers(control string, config *tls.Config) bool {
	address := netip.MustParseAddrPort(control)
	c := http.Client{Timeout: Patience, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	response, err := c.Get(fmt.Sprintf("https://%s:%d/members", address.Addr(), address.Port()+1))
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}
