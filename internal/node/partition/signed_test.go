package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

const year = 365 * 24 * time.Hour

func TestALateCopyNeverApplies(t *testing.T) {
	for _, skew := range []time.Duration{0, -sigv4.MaxSkew, sigv4.MaxSkew, -50 * year, 50 * year} {
		tb := newTable()
		signed := tb.now().Add(skew)
		first := increment(key).as("a").signed(signed)
		expect(t, tb.do(first), counted(1))
		copies := []write{first, first.signed(signed.Add(-10 * time.Minute)), first.signed(signed.Add(10 * time.Minute))}
		for minute := range 120 {
			tb.wait(time.Minute)
			if minute%2 == 0 { // the dates must travel, from either side
				tb.split(hashOf(key) + uint64(minute%4/2))
			} else {
				tb.merge(0)
			}
			for _, late := range copies {
				for _, wall := range []time.Time{tb.now(), epoch, epoch.Add(-60 * year), epoch.Add(60 * year)} {
					p := tb.at(hashOf(key))
					got := describe(BasisOf(p.state, wall.UnixMilli()).Evaluate(p.disk, late.request(), nil, 1, unlimited).Outcome)
					if got != counted(1)+" again" && got != string(errStale) {
						t.Fatalf("with a client %v ahead, after %v, on %v: %s", skew, tb.elapsed, wall, got)
					}
				}
			}
		}
		expect(t, tb.stored(store.Requests), 0)
	}
}

func TestAFirstAttemptThatWasHeldThroughALongOutageNeverApplies(t *testing.T) {
	tb := newTable()
	held := increment(key).as("a").signed(tb.now())
	tb.wait(time.Hour)
	expect(t, tb.do(held.signed(tb.now())), counted(1))
	tb.wait(time.Hour)
	expect(t, tb.do(held), string(errStale))
}

func TestNoSignatureThatARouterAcceptsIsBarred(t *testing.T) {
	tb, writes := newTable(), 0
	fresh := func(skew time.Duration) {
		t.Helper()
		writes++
		expect(t, tb.do(increment(key).as(fmt.Sprint(writes)).signed(tb.now().Add(skew))), counted(writes))
	}
	fresh(year) // it met a router whose clock was as wrong
	for burst := range 200 {
		fresh(-sigv4.MaxSkew)
		if burst%7 == 0 {
			fresh(sigv4.MaxSkew)
		}
		tb.wait(time.Duration(burst) * 30 * time.Second)
		dedup := tb.parts[0].state.Dedup
		for _, list := range [][]*wire.DateRange{dedup.ForgottenSigned, dedup.Volumes[0].Signed, dedup.Volumes[1].Signed} {
			if len(list) > latecopy.MaxDateRanges {
				t.Fatalf("%d ranges of dates are kept", len(list))
			}
		}
	}
}

func TestAListingHasEveryRememberedWriteOrSaysThatThereAreTooMany(t *testing.T) {
	const writes = 300
	tb := newTable()
	var want []uint64
	for i := range writes {
		tb.wait(4 * time.Second) // so that both volumes are used
		w := increment(key).as(fmt.Sprint(i)).signed(tb.now().Add(time.Minute))
		tb.do(w)
		want = append(want, wire.Fingerprint(wire.WriteName(w.request().Key, w.request().RequestId)))
	}
	p := tb.at(hashOf(key))
	listing := ListWrites(p.state)
	all := listing.Read(p.disk, writes, unlimited)
	expect(t, slices.Equal(slices.Sorted(slices.Values(all.Fingerprints)), slices.Sorted(slices.Values(want))) && !all.TooMany, true)
	expect(t, all.AheadMs, 60_000)

	some := listing.Read(p.disk, writes-1, unlimited)
	expect(t, some.TooMany, true)
	expect(t, some.LatestSignedMs, tb.now().Add(time.Minute).UnixMilli())
	expect(t, listing.Read(p.disk, writes, 1000), nil)
}

func TestAListingOfTooManyWritesStillHasThoseOfFastClocks(t *testing.T) {
	tb := newTable()
	var fast []uint64
	for i := range 300 {
		tb.wait(4 * time.Second) // so that both volumes are used
		tb.do(increment(key).as(fmt.Sprint(i)).signed(tb.now()))
		if i%100 == 0 {
			w := increment(key).as(fmt.Sprint("fast", i)).signed(tb.now().Add(10 * time.Minute))
			tb.do(w)
			fast = append(fast, wire.Fingerprint(wire.WriteName(w.request().Key, w.request().RequestId)))
		}
	}
	p := tb.at(hashOf(key))
	got := ListWrites(p.state).Read(p.disk, len(fast), unlimited)
	expect(t, got.TooMany && !got.TooManyFast, true)
	expect(t, slices.Equal(slices.Sorted(slices.Values(got.Fast)), slices.Sorted(slices.Values(fast))), true)
	expect(t, got.LatestOtherMs, tb.now().UnixMilli())
	for _, limit := range []int{0, len(fast) - 1} {
		expect(t, ListWrites(p.state).Read(p.disk, limit, unlimited).TooManyFast, true)
	}

	// In a volume of release 0.2 any record may be a fast clock's, also once this release has written to it.
	for _, volume := range p.state.Dedup.Volumes {
		volume.LatestOtherMs = 0
	}
	tb.do(increment(key).as("after the upgrade").signed(tb.now()))
	got = ListWrites(p.state).Read(p.disk, 0, unlimited)
	expect(t, got.LatestOtherMs, got.LatestSignedMs)
}

func TestAListingHasTheLatestDateOfAUUIDv7(t *testing.T) {
	tb := newTable()
	ahead := tb.now().Add(2 * time.Minute)
	tb.do(increment(key).as(uuid7(ahead)).signed(tb.now()))
	p := tb.at(hashOf(key))
	expect(t, ListWrites(p.state).Read(p.disk, 0, unlimited).NewestUuidMs, uint64(ahead.UnixMilli()))
}
