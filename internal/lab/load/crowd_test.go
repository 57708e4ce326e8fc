package load

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/cli/client"
)

func TestWrongSeatsAreCondemned(t *testing.T) {
	for seats, wrong := range map[[3]int]bool{{1, 2, 3}: false, {1, 2, 2}: true, {1, 2, 4}: true, {2, 1, 3}: true} {
		var answers crowdAnswers
		var samples []Sample
		for i, seat := range seats {
			s := Sample{Kind: Join, Outcome: client.Done, Version: uint64(i + 1), Sent: time.Duration(2 * i), Done: time.Duration(2*i + 1)}
			if err := answers.take(&s, fmt.Appendf(nil, `{"Attributes":{"taken":{"N":"%d"}}}`, seat), MinSize); err != nil {
				t.Fatal(err)
			}
			samples = append(samples, s)
		}
		condemned := false
		if answers.auditSeats(samples, func(*Sample, error) { condemned = true }); condemned != wrong {
			t.Errorf("seats %v, one after another, were condemned: %t", seats, condemned)
		}
	}
}

func TestAPageIsValidBetweenItsLastEntryAndTheFirstThatItLacks(t *testing.T) {
	scores := map[uint64]span{1000: {1, 2}, 1001: {3, 4}, 1002: {5, 6}, 1003: {7, 8}}
	for _, c := range []struct {
		page []uint64
		want span
	}{
		{[]uint64{1003, 1002}, span{7, never}},
		{[]uint64{1002, 1001}, span{5, 8}},
		{[]uint64{1003, 1001}, span{7, 6}},
		{[]uint64{1004, 1003}, span{never, never}},
	} {
		if got := validity(c.page, scores); got != c.want {
			t.Errorf("%v: got %v, want %v", c.page, got, c.want)
		}
	}
}
