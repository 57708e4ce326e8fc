package control_test

import (
	"encoding/json"
	"testing"

	"heatsink/internal/cli/cluster"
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
