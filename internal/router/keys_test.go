package router

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A rejection tells the client not to retry, so a router that has just started must never give one for a valid key.
func TestAKeyThatArrivesAsTheWaitEndsIsNotRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeys()
		// This is hear, held up before it wakes those who wait.
		time.AfterFunc(time.Second, func() { k.current.Store(&keyring{byID: map[string]*wire.AccessKey{"valid": {}}}) })
		if key, err := k.AccessKey("valid"); key == nil && err == nil {
			t.Error("there is no such key")
		}
	})
}

// A watchedControl lists one key, and then has no news. It holds each Watch for as long as control would, or for good while it is silent.
type watchedControl struct {
	wire.ControlClient
	silent atomic.Bool
	made   atomic.Bool // a second key, which calls that come from then on are told of
	calls  atomic.Int64
	level  level.Level
}

func (c *watchedControl) Watch(ctx context.Context, request *wire.WatchRequest, _ ...grpc.CallOption) (*wire.Changes, error) {
	c.calls.Add(1)
	changes, hold := &wire.Changes{Cursor: 1, Level: uint32(c.level), ClusterMs: time.Now().UnixMilli()}, client.WatchHold
	if request.Cursor == 0 {
		changes.Keys, hold = &wire.AccessKeyList{Keys: []*wire.AccessKey{{Id: "old"}}}, 0
	} else if request.WantsTime {
		hold = 200 * time.Millisecond
	}
	if c.made.Load() {
		changes.Keys = &wire.AccessKeyList{Keys: []*wire.AccessKey{{Id: "old"}, {Id: "new"}}}
	}
	select {
	case <-time.After(hold):
		if !c.silent.Load() {
			return changes, nil
		}
	case <-ctx.Done():
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func withWatchedControl(t *testing.T, play func(*testing.T, *backend, *watchedControl)) {
	withControlAt(t, level.Newest, play)
}

func withControlAt(t *testing.T, at level.Level, play func(*testing.T, *backend, *watchedControl)) {
	synctest.Test(t, func(t *testing.T) {
		control := &watchedControl{level: at}
		b := &backend{tables: new(tables), keys: newKeys(), control: control, gate: level.NewGate(0)}
		var watching sync.WaitGroup
		watching.Go(func() { b.watch(t.Context()) })
		t.Cleanup(watching.Wait)
		time.Sleep(5 * time.Second)
		play(t, b, control)
	})
}

func TestARouterThatIsOutOfTouchRejectsNoKey(t *testing.T) {
	for _, silence := range []time.Duration{0, time.Second, 3 * time.Second, time.Minute} {
		withWatchedControl(t, func(t *testing.T, b *backend, control *watchedControl) {
			control.silent.Store(true)
			time.Sleep(silence)
			if _, err := b.AccessKey("new"); err == nil {
				t.Errorf("after %v of silence it says that there is no such key, which it can't know", silence)
			}
			if key, err := b.AccessKey("old"); key == nil || err != nil {
				t.Errorf("a known key gives %v, %v", key, err)
			}
		})
	}
}

// The answer comes after the request, but control made it up before the key.
func TestAKeyIsNotRejectedOnAnAnswerThatWasAlreadyOnItsWay(t *testing.T) {
	withWatchedControl(t, func(t *testing.T, b *backend, control *watchedControl) {
		var stranger sync.WaitGroup
		stranger.Go(func() { b.AccessKey("nobody") }) // so a short call begins, which is not given up
		time.Sleep(100 * time.Millisecond)
		control.made.Store(true)
		if key, err := b.AccessKey("new"); key == nil {
			t.Errorf("a key that has just been made gives %v, %v", key, err)
		}
		stranger.Wait()
	})
}

func TestARouterThatIsInTouchAgainRejectsStrangersAgain(t *testing.T) {
	withWatchedControl(t, func(t *testing.T, b *backend, control *watchedControl) {
		control.silent.Store(true)
		time.Sleep(time.Minute)
		control.silent.Store(false)
		time.Sleep(watchTimeout + 2*client.WatchHold)
		if key, err := b.AccessKey("nobody"); key != nil || err != nil {
			t.Errorf("got %v, %v", key, err)
		}
	})
}

func TestStrangersAreSoonRejectedAndCannotLoadControl(t *testing.T) {
	withWatchedControl(t, func(t *testing.T, b *backend, control *watchedControl) {
		before := control.calls.Load()
		var strangers sync.WaitGroup
		for range 10_000 {
			time.Sleep(time.Millisecond)
			strangers.Go(func() {
				came := time.Now()
				if key, err := b.AccessKey("nobody"); key != nil || err != nil || time.Since(came) > 500*time.Millisecond {
					t.Errorf("got %v, %v after %v", key, err, time.Since(came))
				}
			})
		}
		if strangers.Wait(); control.calls.Load()-before > 55 {
			t.Errorf("control was called %d times in 10 s", control.calls.Load()-before)
		}
	})
}

func TestOnlySoManyStrangersWaitLongForASilentControl(t *testing.T) {
	withWatchedControl(t, func(t *testing.T, b *backend, control *watchedControl) {
		control.silent.Store(true)
		var strangers sync.WaitGroup
		for range maxKeyWaiters {
			strangers.Go(func() { b.AccessKey("nobody") })
		}
		synctest.Wait()
		came := time.Now()
		if _, err := b.AccessKey("nobody"); err == nil || time.Since(came) > crowdPatience {
			t.Errorf("one more got %v after %v", err, time.Since(came))
		}
		strangers.Wait()
	})
}

func TestARouterDoesNotTakeBackAKeyThatItKnowsWasRevoked(t *testing.T) {
	k, stolen, other := newKeys(), &wire.AccessKey{Id: "stolen"}, &wire.AccessKey{Id: "other"}
	k.hear(time.Now(), &wire.AccessKeyList{Revocations: &wire.Revocations{RevokedMs: map[uint64]int64{stolen.Fingerprint(): 1}}})
	k.hear(time.Now(), &wire.AccessKeyList{Keys: []*wire.AccessKey{stolen, other}}) // an old catalog's
	if k.KnownKey([]byte("stolen")) != nil || k.KnownKey([]byte("other")) == nil {
		t.Errorf("it has %v", k.current.Load().byID)
	}
}

// F108.
func TestARouterThatWaitsLongForItsKeysPilesUpFewRequests(t *testing.T) {
	const gap = 10 * time.Millisecond
	for wait, piled := range map[time.Duration]time.Duration{time.Second: time.Second, 10 * time.Second: crowdPatience} {
		synctest.Test(t, func(t *testing.T) {
			k, released := newKeys(), make(chan struct{}, wait/gap)
			for range wait / gap {
				time.Sleep(gap)
				go func() {
					if key, _ := k.AccessKey("valid"); key != nil {
						released <- struct{}{}
					}
				}()
			}
			synctest.Wait()
			k.hear(time.Now(), &wire.AccessKeyList{Keys: []*wire.AccessKey{{Id: "valid"}}})
			if synctest.Wait(); len(released) != int(piled/gap) {
				t.Errorf("after %v it let %d requests go at once, want %d", wait, len(released), piled/gap)
			}
		})
	}
}

func TestARouterTakesNoKeysFromAControlBelowTheOldestLevel(t *testing.T) {
	for _, at := range []level.Level{level.Oldest - 1, level.Oldest} {
		withControlAt(t, at, func(t *testing.T, b *backend, _ *watchedControl) {
			if heard := b.keys.KnownKey([]byte("old")) != nil; heard != (at == level.Oldest) {
				t.Errorf("at level %d, it has taken the keys: %t", at, heard)
			}
		})
	}
}
