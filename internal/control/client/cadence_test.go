package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMembersThatAreAnsweredTogetherReportApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const members, parts = 2000, 10
		var reports [parts]int
		for range members {
			c := NewCadence(time.Second)
			rest := c.Rest()
			if rest <= 0 || rest > time.Second {
				t.Fatalf("a rest of %v", rest)
			}
			reports[(rest-1)*parts/time.Second]++
		}
		for part, n := range reports {
			if n < members/parts/2 {
				t.Errorf("only %d of %d report in part %d of the second", n, members, part)
			}
		}
	})
}

func TestAMemberKeepsItsMomentHoweverLongAReportTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCadence(time.Second)
		time.Sleep(c.Rest())
		time.Sleep(2300 * time.Millisecond)
		if rest := c.Rest(); rest != 700*time.Millisecond {
			t.Errorf("it rests for %v", rest)
		}
	})
}
