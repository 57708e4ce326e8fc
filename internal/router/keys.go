package router

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// keyPatience is how long a request with an unknown key waits to hear from control. That usually takes a quarter of a second.
const keyPatience = 2 * time.Second

// Each keeps its connection's place, even once that is wanted for a newcomer. So beyond maxKeyWaiters they wait only
// for crowdPatience. Refused at once, they would come back so fast that newcomers waited just as long.
const maxKeyWaiters, crowdPatience = 1024, 250 * time.Millisecond

// These are plain errors, since /readyz shows the first as it is. The front door takes them for UNAVAILABLE.
var (
	errNoKeys    = errors.New("this router has not yet heard from control")
	errUnfounded = errors.New(wire.Unfounded)
	errKeysOld   = errors.New("this router knows no access key with that ID and secret, but has yet to hear from control whether it is new")
)

// keys are the valid access keys, as control last listed them.
type keys struct {
	current    atomic.Pointer[keyring]
	started    time.Time
	explain    func(error) error // why there are none yet
	outOfTouch atomic.Bool       // the last call to control failed
	unfounded  atomic.Bool       // for that reason
	doubted    chan struct{}     // a request waits for news
	waiters    atomic.Int32
	revoked    *wire.Revocations // all that any catalog has listed, since the next may be an old copy. Only hear uses it
}

// A keyring never changes. The next one replaces it.
type keyring struct {
	byID     map[string]*wire.AccessKey // nil until control has been heard
	asOf     time.Time                  // it has every key that was made before this
	replaced chan struct{}
}

func newKeys() *keys {
	k := &keys{started: time.Now(), explain: func(err error) error { return err }, doubted: make(chan struct{}, 1)}
	k.current.Store(&keyring{replaced: make(chan struct{})})
	return k
}

// hear takes control's answer to a call that began at that time. The list is nil if it hasn't changed.
func (k *keys) hear(asked time.Time, list *wire.AccessKeyList) {
	ring := &keyring{k.current.Load().byID, asked, make(chan struct{})}
	if list != nil {
		ring.byID = make(map[string]*wire.AccessKey, len(list.Keys))
		k.revoked = k.revoked.With(list.Revocations)
		for _, key := range list.Keys {
			if !k.revoked.Has(key) {
				ring.byID[key.Id] = key
			}
		}
	}
	close(k.current.Swap(ring).replaced)
}

func (k *keys) ready() error { return k.whyNotReady(k.current.Load()) }

func (k *keys) whyNotReady(ring *keyring) error {
	if ring.ready() != nil && k.unfounded.Load() {
		return k.explain(errUnfounded)
	}
	return k.explain(ring.ready())
}

func (ring *keyring) ready() error {
	if ring.byID == nil {
		return errNoKeys
	}
	return nil
}

// KnownKey implements dynamo.Backend.
func (k *keys) KnownKey(id []byte) *wire.AccessKey { return k.current.Load().byID[string(id)] }

// AccessKey implements dynamo.Backend. A key may have been made a moment ago, and a rejection tells
// the client not to retry. So it says that there is none only on news that is later than the request.
func (k *keys) AccessKey(id string) (*wire.AccessKey, error) {
	return k.await(id, func(key *wire.AccessKey) bool { return key != nil })
}

// LatestKey implements dynamo.Backend.
func (k *keys) LatestKey(known *wire.AccessKey) (*wire.AccessKey, error) {
	return k.await(known.Id, func(key *wire.AccessKey) bool { return key != nil && !key.EqualVT(known) })
}

// await returns the key of an ID, or nil, once that is as wanted or there is news that is later than the call.
func (k *keys) await(id string, wanted func(*wire.AccessKey) bool) (*wire.AccessKey, error) {
	ring, came := k.current.Load(), time.Now()
	if key := ring.byID[id]; wanted(key) {
		return key, nil
	}
	if err := k.whyNotReady(ring); errors.Is(err, client.ErrWrongSecrets) { // no wait will mend that
		return nil, err
	} else if err == nil && k.outOfTouch.Load() {
		return nil, errKeysOld
	}
	patience := keyPatience
	defer k.waiters.Add(-1)
	switch crowded := k.waiters.Add(1) > maxKeyWaiters; {
	case ring.ready() != nil:
		// Every client waits, which bridges an ordinary start. Through a longer one, 2 s of all traffic
		// would pile up, and reach the tables' budgets at once, with half of its time spent.
		patience = max(keyPatience-came.Sub(k.started), crowdPatience)
	case crowded:
		patience = crowdPatience
	}
	timeout := time.After(patience)
	for !wanted(ring.byID[id]) && !ring.asOf.After(came) {
		wait.Wake(k.doubted)
		select {
		case <-ring.replaced:
			ring = k.current.Load()
		case <-timeout:
			if ring = k.current.Load(); !wanted(ring.byID[id]) {
				return nil, cmp.Or(k.whyNotReady(ring), errKeysOld)
			}
		}
	}
	return ring.byID[id], nil
}
