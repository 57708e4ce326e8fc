package bench

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
)

func TestTheDigestsOfSeveralMachinesSayWhatTheirSamplesWould(t *testing.T) {
	t.Parallel()
	random, sum := rand.New(rand.NewPCG(1, 2)), &trial{Digest: digest{}}
	var all samples
	for machine := range 3 {
		var ss samples
		for due := time.Duration(0); due < 4*time.Second; due += time.Millisecond {
			took := time.Duration(random.ExpFloat64() * float64(machine+1) * float64(20*time.Millisecond))
			outcome := []client.Outcome{client.Done, client.Done, client.Done, client.HotKey, client.Wrong}[random.IntN(5)]
			ss = append(ss, load.Sample{Due: due, Sent: due, Done: due + took, Outcome: outcome, Kind: load.Write, Units: 2})
		}
		part := &trial{Digest: digest{}}
		part.Digest.note(ordinary, ss)
		sum.merge(part)
		all = pool(all, ss)
	}

	w := window{time.Second, 3 * time.Second}
	got, want := sum.Digest.during(w, ordinary), all.during(w)
	if got.p99() < want.p99() || got.p99() > want.p99()*bucketWidth {
		t.Errorf("the p99 is %v ms, and that of the samples %v", got.p99(), want.p99())
	}
	if got.Outcomes != want.outcomes() || sum.outcomes() != all.outcomes() || milliseconds(got.Longest) != want.longestWait() {
		t.Errorf("the outcomes are %v and the longest wait %v, not %v and %v ms", got.Outcomes, got.Longest, want.outcomes(), want.longestWait())
	}
	if admitted := all.answeredIn(w).sum((*load.Sample).Admitted); got.Admitted != (sides{0, admitted}) {
		t.Errorf("%v units were admitted, not %v of writes", got.Admitted, admitted)
	}
	if other := sum.Digest.during(w, hot); other.attempts() != 0 {
		t.Errorf("a group that sent nothing has %v attempts", other.attempts())
	}
}
