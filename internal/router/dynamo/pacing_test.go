package dynamo

import (
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/fairness/queue"
)

func TestLargeBatchesWaitOnlyInCompanyAndNotLongForOnesThatAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, rounds = 100, 3
		p := newPacer()
		expect := func(what string, answered bool, want time.Duration) {
			began := time.Now()
			for range rounds * batchesAtOnce {
				if done := p.pace(queue.Flow{}, entries); answered {
					done()
				}
			}
			if got := time.Since(began); got != want {
				t.Errorf("batches that were %s took %v to leave, not %v", what, got, want)
			}
		}
		expect("alone", false, 0)
		p.noteCompany(time.Now())
		expect("answered at once", true, 0)
		expect("never answered", false, (rounds-1)*entries*entryTime)
		time.Sleep(companyLasts)
		expect("alone again", false, 0)
	})
}
