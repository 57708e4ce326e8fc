package partition

import (
	"math"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
)

func expiring(d time.Duration) item.Attribute { return number("ttl", epoch.Add(d).Unix()) }

func TestItemsExpireOnlyWhenDue(t *testing.T) {
	const year = 365 * 24 * time.Hour
	tb := newTable()
	tb.do(put(keyOf(0, 0), expiring(time.Minute))) // before the setting
	tb.setTTL("ttl")
	for i, ttl := range []item.Attribute{
		expiring(time.Minute), expiring(time.Hour), expiring(-4 * year),
		expiring(-6 * year), number("ttl", 0), number("ttl", math.MaxInt64), {Name: "ttl", Value: item.String("1")}, // these stay
	} {
		tb.do(put(keyOf(1, i), ttl))
	}
	tb.wait(time.Minute)
	expect(t, len(tb.all()), 7)
	tb.wait(2 * time.Second)
	expect(t, len(tb.all()), 5)
	sweeps := tb.sweeps
	expect(t, tb.wait(2*time.Hour), true)
	expect(t, tb.sweeps-sweeps, 1)
	expect(t, len(tb.all()), 4)
	expect(t, tb.stored(store.Expiries), 0)
	expect(t, tb.miscount(), nil)
}

// One router whose clock is years behind, if it is the only one, holds back the date that has surely passed.
func TestAWrongDateNeitherDeletesWhatIsTooOldNorForgetsWhatIsDue(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, wrong := range map[string]struct{ passedLag, guessLead time.Duration }{
		"the sure date is late": {passedLag: 3 * year},
		"the guess is ahead":    {guessLead: 50 * year},
	} {
		t.Run(name, func(t *testing.T) {
			tb := newTable()
			tb.setTTL("ttl")
			tb.passedLag, tb.guessLead = wrong.passedLag, wrong.guessLead
			tooOld, due := keyOf(1, 0), keyOf(1, 1)
			tb.do(put(tooOld, expiring(-6*year)))
			tb.do(put(due, expiring(time.Second)))
			tb.wait(time.Minute)
			tb.passedLag, tb.guessLead = 0, 0
			expect(t, tb.wait(2*time.Minute), true)
			expect(t, len(tb.get(tooOld)) > 0, true)
			expect(t, len(tb.get(due)), 0)
			expect(t, tb.stored(store.Expiries), 0)
		})
	}
}

func TestASweepSparesWhatChangedAfterItWasRead(t *testing.T) {
	for name, change := range map[string]func(*table){
		"renewed":           func(tb *table) { tb.do(put(key, expiring(time.Hour))) },
		"made permanent":    func(tb *table) { tb.do(put(key)) },
		"turned off":        func(tb *table) { tb.setTTL("") },
		"another attribute": func(tb *table) { tb.setTTL("other") },
	} {
		t.Run(name, func(t *testing.T) {
			tb := newTable()
			tb.setTTL("ttl")
			tb.do(put(key, expiring(-time.Minute)))
			p := tb.parts[0]
			tb.beginStep(p)
			expect(t, len(p.step.pass.Due), 1)
			change(tb)
			tb.endStep(p)
			expect(t, len(tb.all()), 1)
			expect(t, tb.wait(2*time.Hour), true)
			expect(t, tb.stored(store.Expiries), 0)
		})
	}
}

func TestAPassTakesBoundedStepsAndMissesNothing(t *testing.T) {
	t.Run("whole", func(t *testing.T) { interruptPass(t) })
	t.Run("split", func(t *testing.T) { interruptPass(t, 1<<58, 1<<63) })
}

// interruptPass files an entry behind a pass that is under way, and then splits at these hashes.
func interruptPass(t *testing.T, splits ...uint64) {
	tb := newTable()
	tb.setTTL("ttl")
	for i := range 1000 {
		tb.do(put(keyOf(i, 0), expiring(0), padding(i%10*1000)))
	}
	tb.wait(time.Second + 10*stepMs*time.Millisecond)
	if left := tb.stored(store.Items); left < 500 || left == 1000 {
		t.Fatalf("%d items are left after ten steps", left)
	}
	behind := 0
	for len(tb.get(keyOf(behind, 0))) > 0 {
		behind++
	}
	tb.do(put(keyOf(behind, 0), expiring(time.Minute)))
	for _, hash := range splits {
		tb.split(hash)
	}
	expect(t, tb.wait(2*time.Minute), true)
	expect(t, tb.stored(store.Items)+tb.stored(store.Expiries), 0)
}

func TestCountsBecomeExactAfterASplitWhileWritesGoOn(t *testing.T) {
	tb := newTable()
	for s := range 2000 {
		tb.do(put(keyOf(1, s), padding(1000)))
	}
	tb.split(hashOf(key))
	tb.split(hashOf(key) + 1)
	crowded := tb.at(hashOf(key))
	expect(t, crowded.state.Items, 0) // an estimate by width couldn't be more wrong
	for i := 0; crowded.state.Census != nil; i++ {
		tb.do(remove(keyOf(1, i*37%2000)))
		tb.do(put(keyOf(1, i*53%3000), padding(i)))
		if next := place(crowded.state.Census.Next); next != nil {
			tb.do(put(next.key(), padding(900))) // the very item that the census will count next
		}
		tb.wait(10 * time.Millisecond)
	}
	expect(t, tb.wait(time.Minute), true)
	expect(t, tb.miscount(), nil)
}

// Only a census finds the items that are older than the setting.
func TestOldItemsExpireThoughTheirPartitionKeepsSplitting(t *testing.T) {
	tb := newTable()
	for i := range 20 {
		tb.do(put(keyOf(i, 0), expiring(-time.Minute)))
	}
	tb.setTTL("ttl")
	tb.do(put(keyOf(20, 0), expiring(-time.Minute))) // a write makes the partition heed the setting, and begin its census
	for range 5 {
		tb.split(1 << 63)
		tb.wait(2 * time.Second)
		tb.merge(0)
		tb.wait(2 * time.Second)
	}
	expect(t, len(tb.all()), 0)
	tb.wait(time.Minute)
	expect(t, tb.miscount(), nil)
}

func TestLargeItemsLengthenNoRestOfExpiry(t *testing.T) {
	tb := newTable()
	tb.setTTL("ttl")
	for i := range 1000 {
		tb.do(put(keyOf(i, 0), expiring(time.Hour)))
	}
	for i := range 60 {
		tb.do(put(keyOf(i, 1), expiring(time.Minute), padding(130<<10)))
	}
	tb.do(put(keyOf(0, 2), expiring(time.Minute+5*time.Second)))
	tb.wait(time.Minute + 11*time.Second)
	expect(t, tb.stored(store.Items), 1000)
}

func TestAPassThatLosesTheDateGoesOnOnceThatIsBack(t *testing.T) {
	tb := newTable()
	tb.setTTL("ttl")
	for i := range 5000 {
		tb.do(put(keyOf(i, 0), expiring(time.Minute)))
	}
	tb.wait(time.Minute + time.Second + 3*stepMs*time.Millisecond)
	for range 20 {
		tb.passedLag = tb.now().Sub(time.UnixMilli(0))
		tb.wait(0)
	}
	tb.passedLag = 0
	tb.wait(6 * time.Second)
	expect(t, tb.stored(store.Items), 0)
}

func TestAnItemExpiresOnTimeAmongManyThatLast(t *testing.T) {
	tb := newTable()
	tb.setTTL("ttl")
	for i := range 6000 {
		tb.do(put(keyOf(i, 0), expiring(time.Hour)))
	}
	tb.do(put(keyOf(0, 1), expiring(time.Minute)))
	tb.do(put(keyOf(0, 2), expiring(time.Minute+3*time.Second)))
	if tb.wait(time.Minute + 8*time.Second); len(tb.get(keyOf(0, 2))) > 0 {
		t.Error("5 s after its date, the item is still there")
	}
}
