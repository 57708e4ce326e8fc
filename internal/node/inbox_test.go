package node

import (
	"context"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestPeersWaitForRoom(t *testing.T) {
	in := newWorker(&node{}).inbox
	m := &wire.PeerMessage{Kind: &wire.PeerMessage_Raft{Raft: &wire.RaftMessage{Context: make([]byte, mib)}}}
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	for range maxPeerBytes / mib {
		if err := in.deliver(impatient, nil, nil, m); err != nil {
			t.Fatal(err)
		}
	}
	if in.deliver(impatient, nil, nil, m) == nil {
		t.Fatal("a full inbox took another message")
	}
	delivered := make(chan error)
	go func() { delivered <- in.deliver(t.Context(), nil, nil, m) }()
	in.takeEvents(nil)
	if err := <-delivered; err != nil {
		t.Error(err)
	}
}
