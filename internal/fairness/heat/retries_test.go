package heat

import (
	"testing"
	"time"
)

// burst offers one key's requests 1 ms apart, and then waits for 2 s. It returns how many counted as demand, and whether the key was hot at the last.
func (s *scene) burst(requests int, refused bool) (demand int, hot bool) {
	for range requests {
		s.now += time.Millisecond
		k := s.Observe(s.now, Offer{Hash: 7, Units: 1})
		class := s.Classify(s.now, k, Read, 1, s.now)
		if hot = class.Hot; class.Unchecked(k) {
			demand++
		}
		if refused {
			k.Refuse(Read)
		}
	}
	s.now += 2 * time.Second
	return demand, hot
}

func TestAPlayersRetriesAreNeitherDemandNorEvidence(t *testing.T) {
	s := newScene()
	s.burst(4, false)
	for range 10 {
		if demand, hot := s.burst(4*maxAttempts, true); demand != 4 || hot {
			t.Fatalf("four requests and their retries counted as %d, and hot is %v", demand, hot)
		}
	}
}

func TestAKeyThatIsRefusedIsStillHotIfRetriesCannotExplainItsBursts(t *testing.T) {
	for _, c := range []struct {
		name            string
		served, refused int
	}{
		{"they were long while it was served", 40, 40},
		{"they are longer than any client's retries make them", 4, 8 * maxAttempts},
	} {
		s := newScene()
		s.burst(c.served, false)
		for range 10 {
			if _, hot := s.burst(c.refused, true); !hot {
				t.Errorf("%s: it isn't hot", c.name)
			}
		}
	}
}
