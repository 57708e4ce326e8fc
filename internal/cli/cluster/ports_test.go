package cluster

import (
	"net"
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
