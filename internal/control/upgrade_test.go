package control_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/secrets"
)

// markAsRelease02 leaves a stopped process with the mark that release 0.2 would have, and reports whether it had any.
func (r *rig) markAsRelease02(m *cluster.Member) bool {
	id, err := secrets.ClusterID(r.Secrets())
	r.must(err)
	file, text, err := mark.Open(mark.Config{}.Path(id, m.Address))
	r.must(err)
	defer file.Close()
	if text == nil {
		return false
	}
	var old struct {
		Member, Segment  string
		Offset, Checksum int64
	}
	r.must(json.Unmarshal(text, &old))
	text, err = json.Marshal(old)
	r.must(err)
	file.Set(text)
	return true
}

// Their members don't resume, but their marks still prove their disks.
func TestTwoOfThreeServeAfterAnUpgradeAndTheThirdJoinsLater(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.awaitReady(r.controls...)
	cluster.Each(r.controls, (*cluster.Member).Kill)
	for _, m := range r.controls {
		if !r.markAsRelease02(m) {
			t.Fatalf("%s was ready, and has no mark", m.Name)
		}
	}
	r.must(r.controls[1].Start())
	r.must(r.controls[2].Start())
	r.wantAllTables()
	r.create()
	r.must(r.controls[0].Start())
	r.awaitReady(r.controls...)
	r.controls[1].Kill()
	r.wantAllTables()
}

// Its pledge has ended release 0.2's mark, and it gets no other until the new cluster has a majority.
func TestTwoOfThreeServeAfterAnUpgradeThoughOneIsRestartedDuringTheFounding(t *testing.T) {
	if knownbug.FailsSlowly(t, "D36", `two of three are up`) {
		return
	}
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.awaitReady(r.controls...)
	cluster.Each(r.controls, (*cluster.Member).Kill)
	up := r.controls[1:]
	founder, _ := r.catchNextFounder(func() {
		for _, m := range up {
			if !r.markAsRelease02(m) {
				t.Fatalf("%s was ready, and has no mark", m.Name)
			}
			r.must(m.Start())
		}
	})
	pledged := up[1-slices.Index(up, founder)]
	pledged.Kill()
	r.must(pledged.Start())
	if !r.becomeReadyIn(20*time.Second, up...) {
		t.Errorf("two of three are up, and the one that restarted says: %s", r.complaint(pledged))
		r.must(r.controls[0].Start())
	}
	r.wantAllTables()
}
