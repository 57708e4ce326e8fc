package control_test

import (
	"errors"
	"net/http"
	"net/netip"
	"testing"
	"time"

	labclient "heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/relay"
	"heatsink/internal/sys/secrets"
)

// names stands for DNS: each node and control process advertises a relay, which can be made to lead to another.
type names struct{ relay.Network }

func startNamed(t *testing.T, cfg cluster.Config) (*rig, *names) {
	dns := new(names)
	cfg.Customize = func(m *cluster.Member) error {
		if m.Role == cluster.Router {
			return nil
		}
		ports, err := cluster.ClaimPorts()
		if err != nil {
			return err
		}
		t.Cleanup(func() { dns.Close(m.Name); ports.Release() })
		m.Address = ports.Address(0)
		dns.Add(m.Name, func() int { return 0 }, map[string]string{m.Address: m.Listen, peerPort(m.Address): peerPort(m.Listen)})
		return dns.Open(m.Name)
	}
	return start(t, cfg), dns
}

// lead makes one member's name lead to another.
func (dns *names) lead(name, to *cluster.Member) {
	dns.Misdirect(name.Listen, to.Listen)
	dns.Misdirect(peerPort(name.Listen), peerPort(to.Listen))
}

// rotate restarts the members, each at the next one's IP address, and corrects their names late.
func (dns *names) rotate(r *rig, members []*cluster.Member) {
	cluster.Each(members, (*cluster.Member).Kill)
	for i, m := range members {
		dns.lead(m, members[(i+1)%len(members)])
	}
	for _, m := range members {
		r.must(m.Start())
	}
	time.Sleep(brief)
	dns.Redirect()
}

func peerPort(address string) string {
	a := netip.MustParseAddrPort(address)
	return netip.AddrPortFrom(a.Addr(), a.Port()+1).String()
}

func TestNodesThatSwappedAddressesServeOnceTheirNamesAreRight(t *testing.T) {
	t.Parallel()
	r, dns := startNamed(t, cluster.Config{Nodes: 3})
	f := fill(t, r)
	dns.rotate(r, r.Members(cluster.Node)[:2])
	f.awaitHealthy("healthy", func(labclient.Partition) bool { return true })
	r.tables = append(r.tables, table)
	r.create()
	r.wantAllTables()
}

func TestControlProcessesThatSwappedAddressesServeOnceTheirNamesAreRight(t *testing.T) {
	t.Parallel()
	r, dns := startNamed(t, cluster.Config{Controls: 3})
	r.create()
	dns.rotate(r, r.controls)
	r.awaitReady(r.controls...)
	r.create()
	r.wantAllTables()
}

// A table is on two of the three disks. One of those is wiped, and the other is away, with a name that
// leads to the wiped one. If that answered for both, all would seem present, and the table would be gone.
func TestAControlProcessDoesNotAnswerForAnAbsentOne(t *testing.T) {
	t.Parallel()
	r, dns := startNamed(t, cluster.Config{Controls: 3})
	informed, others := r.elected()
	lagging, forgetful := others[0], others[1]
	lagging.Kill()
	r.create()
	informed.Kill()
	forgetful.Kill()
	dns.lead(informed, forgetful)
	r.must(errors.Join(forgetful.Wipe(), lagging.Start(), forgetful.Start()))
	r.wantNoAnswer()
	r.wantNoAnswer()
	dns.Redirect()
	r.must(informed.Start())
	r.wantAllTables()
}

// etcd's probes keep a connection in use for good, and its snapshots are posted on the same one.
func TestAPeerPortHangsUpOnWhoeverMeansAnother(t *testing.T) {
	t.Parallel()
	r, dns := startNamed(t, cluster.Config{Controls: 3})
	keys, err := secrets.Load(r.Secrets(), secrets.Control)
	r.must(err)
	peer := &http.Client{Transport: &http.Transport{TLSClientConfig: keys.TLS(secrets.Control)}, Timeout: patience}
	defer peer.CloseIdleConnections()
	dns.lead(r.controls[0], r.controls[1])
	for m, want := range map[*cluster.Member]int{r.controls[0]: http.StatusMisdirectedRequest, r.controls[1]: http.StatusOK} {
		response, err := peer.Get("https://" + peerPort(m.Address) + "/raft/probing")
		r.must(err)
		response.Body.Close()
		if response.StatusCode != want || response.Close != (want != http.StatusOK) {
			t.Errorf("asked for %s: %s, and closing is %v", m.Name, response.Status, response.Close)
		}
	}
}
