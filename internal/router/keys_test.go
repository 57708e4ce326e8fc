package router

import (
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A rejection tells the client not to retry, so a router that has just started must never give one for a valid key.
func TestAKeyThatArrivesAsTheWaitEndsIsNotRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeys()
		// This is replace, held up before it wakes those who wait.
		time.AfterFunc(time.Second, func() { k.current.Store(&keyring{byID: map[string]*wire.AccessKey{"valid": {}}}) })
		if key, err := k.AccessKey("valid"); key == nil && err == nil {
			t.Error("there is no such key")
		}
	})
}

func TestARouterThatIsOutOfTouchRejectsNoKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeys()
		k.replace([]*wire.AccessKey{{Id: "old"}})
		if key, err := k.AccessKey("new"); key != nil || err != nil {
			t.Errorf("while in touch, an unknown key gives %v, %v", key, err)
		}
		k.outOfTouch.Store(true)
		if _, err := k.AccessKey("new"); err == nil {
			t.Error("it says that there is no such key, which it can't know")
		}
		if key, err := k.AccessKey("old"); key == nil || err != nil {
			t.Errorf("a known key gives %v, %v", key, err)
		}
	})
}

// rejectsAfterSilence reports whether a key that control has made meanwhile is rejected, so long after control's last answer.
func rejectsAfterSilence(t *testing.T, silence time.Duration) (rejected bool) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeys()
		k.replace([]*wire.AccessKey{{Id: "old"}})
		k.heardAt.Store(new(time.Now()))
		time.Sleep(silence)
		key, err := k.AccessKey("new")
		rejected = key == nil && err == nil
	})
	return rejected
}

func TestARouterWhoseLinkToControlHasFallenSilentRejectsNoKey(t *testing.T) {
	if rejectsAfterSilence(t, 3*time.Second) {
		t.Error("it says that there is no such key, which it can't know")
	}
}

func TestANewKeyIsNotRejectedJustAsControlFallsSilent(t *testing.T) {
	if knownbug.Fails(t, "D35") {
		return
	}
	if rejectsAfterSilence(t, time.Second) {
		t.Error("it says that there is no such key, which it can't know")
	}
}
