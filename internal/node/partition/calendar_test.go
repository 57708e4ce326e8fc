package partition

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/node/store"
)

// A countingDisk counts the pairs that scans visit.
type countingDisk struct {
	store.Reader
	visited *int
}

func (d countingDisk) Scan(span store.Span, backward bool, visit func(key, value []byte) bool) {
	d.Reader.Scan(span, backward, func(key, value []byte) bool {
		*d.visited++
		return visit(key, value)
	})
}

func TestExpiryReadsInProportionToWhatExpires(t *testing.T) {
	const sessions, seconds = 30_000, 100
	for name, keyAt := range map[string]func(int) (int, int){
		"many partition keys": func(i int) (int, int) { return i, 0 },
		"one partition key":   func(i int) (int, int) { return 0, i },
	} {
		t.Run(name, func(t *testing.T) {
			tb := newTable()
			tb.setTTL("ttl")
			for i, place := range rand.New(rand.NewPCG(1, 2)).Perm(sessions) {
				tb.do(put(keyOf(keyAt(place)), expiring(time.Duration(60+i)*time.Second)))
			}
			tb.wait(70 * time.Second)
			left, read := tb.stored(store.Items), tb.scanned
			tb.wait(seconds * time.Second)
			if gone, read := left-tb.stored(store.Items), tb.scanned-read; gone < seconds-1 || read > 2*entriesInSection*gone {
				t.Errorf("%d items expired, for which %d entries were read", gone, read)
			}
		})
	}
}

func TestNoItemOutlivesItsDateWhateverTheCalendarHasBeenThrough(t *testing.T) {
	const keys, lateBy = 3000, 8 * time.Second
	for seed := range uint64(6) {
		random, tb, dates := rand.New(rand.NewPCG(seed, 0)), newTable(), map[int]time.Duration{}
		write := func() {
			i, date := random.IntN(keys), (tb.elapsed + time.Duration(random.IntN(1+random.IntN(600)))*time.Second).Truncate(time.Second)
			tb.do(put(keyOf(i/10, i%10), expiring(date), padding(random.IntN(2)*random.IntN(2)*random.IntN(40_000))))
			dates[i] = date
		}
		tb.setTTL("ttl")
		for range keys {
			write()
		}
		tb.wait(time.Minute)
		for round := range 2000 {
			switch p := tb.parts[random.IntN(len(tb.parts))]; random.IntN(400) {
			case 0:
				tb.split(random.Uint64())
			case 1, 2: // a new leader
				p.step, p.calendar = nil, Calendar{}
			case 3, 4, 5, 6, 7, 8, 9, 10: // a sweep that is never logged
				if p.step != nil {
					p.step.Command(func([]byte) bool { return true })
					p.step = nil
				}
			}
			for range random.IntN(4) {
				write()
			}
			tb.wait(time.Duration(random.IntN(2*stepMs)) * time.Millisecond)
			for i, date := range dates {
				if round%100 != 0 {
					break
				}
				if there := len(tb.get(keyOf(i/10, i%10))) > 0; there && tb.elapsed > date+lateBy || !there && tb.elapsed < date {
					t.Fatalf("seed %d: at %v, an item for %v is there: %t", seed, tb.elapsed, date, there)
				}
			}
		}
		expect(t, tb.wait(time.Hour), true)
		expect(t, tb.stored(store.Items)+tb.stored(store.Expiries), 0)
	}
}

func TestTheCalendarOfKeysThatComeAndGoStaysSmall(t *testing.T) {
	tb := newTable()
	tb.setTTL("ttl")
	for i := range 20_000 {
		tb.do(put(keyOf(0, i), expiring(tb.elapsed+10*time.Second)))
		tb.wait(10 * time.Millisecond)
	}
	if sections, items := len(tb.parts[0].calendar.sections), tb.stored(store.Items); items > 1300 || sections > items/(entriesInSection/4) {
		t.Errorf("%d sections for %d items", sections, items)
	}
}
