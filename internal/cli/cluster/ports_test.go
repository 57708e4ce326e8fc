package cluster

import (
	"net"
	"os"
	"path/filepath"
	"testing"
)

func TestABlockIsNotGivenTwiceOrWhileInUse(t *testing.T) {
	ports, err := ClaimPorts()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := claimBlock(ports.base); err == nil {
		t.Error("a claimed block was given again")
	}
	stray, err := net.Listen("tcp", ports.Address(3))
	if err != nil {
		t.Fatal(err)
	}
	defer stray.Close()
	ports.Release()
	if _, err := claimBlock(ports.base); err == nil {
		t.Error("a block was given though something listens in it")
	}
}

func TestAStoppedClustersPortsAreLeftAloneUntilItsFolderGoes(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	stopped := &Cluster{cfg: Config{Dir: t.TempDir()}, layout: layout{Blocks: map[Role][]int{}}}
	m, err := stopped.newMember(Node, 0)
	if err == nil {
		err = writeJSON(filepath.Join(stopped.cfg.Dir, layoutName), stopped.layout)
	}
	if err != nil {
		t.Fatal(err)
	}
	m.ports.Release()
	other, err := claimFrom((m.ports.base - firstPort) / blockSize)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Release()
	if other.base == m.ports.base {
		t.Error("another cluster took the block")
	}
	if os.RemoveAll(stopped.cfg.Dir); kept(m.ports.base) {
		t.Error("the block is kept for a cluster that is gone")
	}
}
