package router

import (
	"errors"
	"sync/atomic"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

const (
	// newKeyGrace is how long an unknown key is waited for: it may have been created a moment
	// ago, through another router. Asking control instead would let strangers load it.
	newKeyGrace = 250 * time.Millisecond
	// overdueAfter is when a router takes control's silence for a fault, since control answers a Watch even if it has no news.
	overdueAfter = client.WatchHold + 500*time.Millisecond
	// firstKeysGrace is how long a request waits for a router that has only just started.
	firstKeysGrace = 2 * time.Second
)

// errNoKeys is a plain error, since /readyz shows it as it is. The front door takes it for UNAVAILABLE.
var errNoKeys = errors.New("this router has not yet heard from control")

// errKeysOld is a refusal too. A rejection would tell the client not to try another router.
var errKeysOld = errors.New("this router knows no such access key, but it is out of touch with control")

// keys are the valid access keys, as control last listed them.
type keys struct {
	current    atomic.Pointer[keyring]
	explain    func(error) error         // why there are none yet
	outOfTouch atomic.Bool               // the last call to control failed
	heardAt    atomic.Pointer[time.Time] // when one last succeeded
}

// A keyring never changes. The next one replaces it.
type keyring struct {
	byID     map[string]*wire.AccessKey // nil until control has been heard
	replaced chan struct{}
}

func newKeys() *keys {
	k := &keys{explain: func(err error) error { return err }}
	k.current.Store(&keyring{replaced: make(chan struct{})})
	return k
}

func (k *keys) replace(list []*wire.AccessKey) {
	ring := &keyring{make(map[string]*wire.AccessKey, len(list)), make(chan struct{})}
	for _, key := range list {
		ring.byID[key.Id] = key
	}
	close(k.current.Swap(ring).replaced)
}

func (k *keys) ready() error { return k.explain(k.current.Load().ready()) }

func (ring *keyring) ready() error {
	if ring.byID == nil {
		return errNoKeys
	}
	return nil
}

func (k *keys) mayBeOld() bool {
	heard := k.heardAt.Load()
	return k.outOfTouch.Load() || heard != nil && time.Since(*heard) > overdueAfter
}

// KnownKey implements dynamo.Backend.
func (k *keys) KnownKey(id []byte) *wire.AccessKey { return k.current.Load().byID[string(id)] }

// AccessKey implements dynamo.Backend.
func (k *keys) AccessKey(id string) (*wire.AccessKey, error) {
	ring := k.current.Load()
	if key := ring.byID[id]; key != nil {
		return key, nil
	}
	grace := newKeyGrace
	if err := k.explain(ring.ready()); errors.Is(err, client.ErrWrongSecrets) { // no wait will mend that
		return nil, err
	} else if err != nil {
		grace = firstKeysGrace
	}
	timeout := time.After(grace)
	for ring.byID[id] == nil {
		select {
		case <-ring.replaced:
			ring = k.current.Load()
		case <-timeout:
			ring = k.current.Load()
			if ring.byID[id] == nil && ring.ready() == nil && k.mayBeOld() {
				return nil, errKeysOld
			}
			return ring.byID[id], k.explain(ring.ready())
		}
	}
	return ring.byID[id], nil
}
