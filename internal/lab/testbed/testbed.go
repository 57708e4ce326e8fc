// Package testbed is a local cluster that can be broken: members can be killed and brought back, and links cut.
package testbed

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/relay"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// controlPorts is how many ports a control process may use, from its own upward.
const controlPorts = 3

// RecoveryLimit is how long the cluster may take to be whole again once a fault is undone.
const RecoveryLimit = 90 * time.Second

type member = *cluster.Member

// Machines is a local cluster whose nodes and control processes stand behind relays, so that its links can be cut.
type Machines struct {
	*cluster.Cluster
	network *relay.Child
	relayed map[member]*cluster.Ports
	crashes map[member]error // of members that have been started again since
	outages outageLog
}

// Start starts the cluster and its relays.
func Start(ctx context.Context, cfg cluster.Config) (_ *Machines, err error) {
	ms := &Machines{relayed: map[member]*cluster.Ports{}, crashes: map[member]error{}}
	if ms.network, err = relay.Start(); err != nil {
		return nil, err
	}
	started := make(chan struct{})
	defer close(started)
	customize := cfg.Customize
	cfg.Customize = func(m member) error {
		routes, err := ms.claimRelay(m)
		if err == nil && customize != nil {
			err = customize(m)
		}
		if err != nil {
			return err
		}
		ms.network.Add(m.Name, func() int {
			if <-started; ms.Cluster == nil {
				return 0
			}
			return m.Pid()
		}, routes)
		return ms.network.Open(m.Name)
	}
	if ms.Cluster, err = cluster.Start(ctx, cfg); err != nil {
		ms.closeRelays()
		return nil, err
	}
	return ms, nil
}

// claimRelay gives the member a new address to advertise, and returns where its ports lead.
func (ms *Machines) claimRelay(m member) (map[string]string, error) {
	if m.Role == cluster.Router {
		return nil, nil
	}
	ports, err := cluster.ClaimPorts()
	if err != nil {
		return nil, err
	}
	ms.relayed[m], m.Address = ports, ports.Address(0)
	listen := netip.MustParseAddrPort(m.Listen)
	routes := map[string]string{m.Address: m.Listen}
	for i := 1; i < controlPorts && m.Role == cluster.Control; i++ {
		routes[ports.Address(i)] = netip.AddrPortFrom(listen.Addr(), listen.Port()+uint16(i)).String()
	}
	return routes, nil
}

// Close kills the cluster and ends its relays.
func (ms *Machines) Close() {
	ms.Cluster.Kill()
	ms.closeRelays()
}

func (ms *Machines) closeRelays() {
	ms.network.Stop()
	for _, ports := range ms.relayed {
		ports.Release()
	}
}

// Crashed returns an error for each time that a member exited by itself.
func (ms *Machines) Crashed() error {
	return errors.Join(append(slices.Collect(maps.Values(ms.crashes)), ms.Cluster.Crashed())...)
}

// Pardon forgets the member's earlier crashes, for a test that gave it reason to exit.
func (ms *Machines) Pardon(m member) { delete(ms.crashes, m) }

// Down kills the members, all at the same moment.
func (ms *Machines) Down(members ...member) {
	var all sync.WaitGroup
	for _, m := range members {
		ms.outages.begin(m, nil)
		all.Go(func() {
			m.Kill()
			ms.network.Close(m.Name)
		})
	}
	all.Wait()
}

// PowerOff is Down, and the members lose the marks that would prove their disks to be the latest.
func (ms *Machines) PowerOff(members ...member) (err error) {
	ms.Down(members...)
	for _, m := range members {
		err = errors.Join(err, m.LoseMark())
	}
	return err
}

// Retire stops a member with SIGTERM.
func (ms *Machines) Retire(m member) error {
	ms.outages.begin(m, nil)
	defer ms.network.Close(m.Name)
	return m.Stop()
}

// ShutDown stops a node as a planned reboot does. It leaves it to the node to give up its mark.
func (ms *Machines) ShutDown(m member) error {
	ms.outages.begin(m, nil)
	defer ms.network.Close(m.Name)
	return m.StopForReboot()
}

// Pause freezes a member.
func (ms *Machines) Pause(m member) {
	ms.outages.begin(m, nil)
	m.Pause()
}

// Resume wakes a member that Pause froze.
func (ms *Machines) Resume(m member) {
	m.Resume()
	ms.outages.endOnceReady(m)
}

// Up starts members that are down. It doesn't wait for them.
func (ms *Machines) Up(members ...member) error {
	for _, m := range members {
		ms.crashes[m] = errors.Join(ms.crashes[m], m.Crashed())
		if err := errors.Join(ms.network.Open(m.Name), m.Start()); err != nil {
			return err
		}
		ms.outages.endOnceReady(m)
	}
	return nil
}

// Trust vouches for one member's disk, as soon as it listens. The command would vouch for all.
func (ms *Machines) Trust(ctx context.Context, m member) error {
	keys, err := secrets.Load(ms.Secrets(), secrets.Operator)
	if err != nil {
		return err
	}
	conn, err := link.Dial(m.Listen, keys.TLS(secrets.Control, secrets.Node))
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit)
	defer cancel()
	_, err = wire.NewOperatorClient(conn).TrustDisk(ctx, &wire.Trust{}, grpc.WaitForReady(true))
	return err
}

// AwaitReady waits until each of the members says that it is ready.
func (ms *Machines) AwaitReady(ctx context.Context, members ...member) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit)
	defer cancel()
	for _, m := range members {
		if err := m.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Group returns the members that hold a partition.
func (ms *Machines) Group(p client.Partition) (leader member, followers []member) {
	for _, address := range p.Replicas {
		if address != p.Leader {
			followers = append(followers, ms.MemberAt(address))
		}
	}
	return ms.MemberAt(p.Leader), followers
}

// Silence holds back what the first members send to the second.
func (ms *Machines) Silence(from, to []*cluster.Member) {
	for _, sender := range from {
		for _, receiver := range to {
			ms.outages.begin(sender, receiver)
		}
	}
	ms.network.Cut(Names(from), Names(to))
}

// Limit caps each member's link at so many packets a second, as relay.Network.Limit does. Zero lifts the cap.
func (ms *Machines) Limit(members []*cluster.Member, packets float64) {
	for _, m := range members {
		ms.network.Limit(m.Name, packets)
	}
}

// Heal ends every cut.
func (ms *Machines) Heal() {
	ms.network.Heal()
	ms.outages.endCuts()
}

// Refilling notes that a member's disk is empty or old. It counts as out until the result is called.
func (ms *Machines) Refilling(m member) (over func()) { return ms.outages.beginRefill(m) }

// Outages returns what has been done to the members so far. Those that have yet to end are given as ending now.
func (ms *Machines) Outages() []Outage { return ms.outages.list() }

// Separate cuts both ways.
func (ms *Machines) Separate(these, those []member) {
	ms.Silence(these, those)
	ms.Silence(those, these)
}

// Isolate cuts a member off from all the others, both ways.
func (ms *Machines) Isolate(m *cluster.Member) { ms.Separate([]member{m}, ms.Others([]member{m})) }

// Others returns the members with any of the roles, or with any at all, that aren't among these.
func (ms *Machines) Others(these []member, roles ...cluster.Role) []member {
	return slices.DeleteFunc(ms.Members(roles...), func(m member) bool { return slices.Contains(these, m) })
}

// Names returns the members' names.
func Names(members []member) []string {
	var all []string
	for _, m := range members {
		all = append(all, m.Name)
	}
	return all
}
