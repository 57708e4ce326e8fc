package control_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"heatsink/internal/cli/cluster"
)

// rewrite changes the one file of a stopped member that matches.
func (r *rig) rewrite(m *cluster.Member, pattern string, change func(data []byte)) {
	paths, err := filepath.Glob(filepath.Join(m.Dir, pattern))
	r.must(err)
	data, err := os.ReadFile(paths[0])
	r.must(err)
	change(data)
	r.must(os.WriteFile(paths[0], data, 0o600))
}

// stateRecords returns those of a log's segment. Each begins with its length, and has its type at recordType. No checksum covers either.
func stateRecords(segment []byte) (records [][]byte) {
	for {
		length := binary.LittleEndian.Uint64(segment)
		if length == 0 {
			return records
		}
		if int64(segment[recordType]) == wal.StateType {
			records = append(records, segment)
		}
		segment = segment[8+length<<8>>8+length>>56&7:]
	}
}

const recordType = 9

// Read as an entry, a state gives a member's random ID for a term.
func TestALogWithARecordOfTheWrongTypeOutranksNoOther(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	victim, _ := r.elected()
	r.must(victim.Stop())
	r.addKeys(3)
	r.cutPower(r.controls...)
	r.rewrite(victim, log, func(segment []byte) {
		states := stateRecords(segment)
		states[len(states)-1][recordType] ^= 1
	})
	r.supervise()
	r.wantAllKeys()
	r.setAside(victim, "damaged-*")
}

func TestALogThatSeemsToEndBeforeItsDatabaseIsDamaged(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1})
	m := r.controls[0]
	r.addKeys(3)
	r.must(m.Stop())
	r.rewrite(m, log, func(segment []byte) { stateRecords(segment)[0][4] ^= 1 })
	r.must(m.Start())
	r.await("it says so", func() bool {
		complaint := r.complaint(m)
		if complaint == "" {
			t.Fatal("it serves without its log")
		}
		return strings.Contains(complaint, "is damaged")
	})
}

// D107. The database has yet to apply the last changes, so nothing on the disk tells a flipped length from a torn write.
func TestALoneProcessLosesNoChangeToAFlippedBitThatPassesForATornWrite(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1})
	m := r.controls[0]
	r.addKeys(1)
	earlier := &cluster.Member{Dir: r.copyDisk(m)}
	r.addKeys(3)
	r.cutPower(m)
	r.rewrite(earlier, log, func(segment []byte) {
		applied := len(stateRecords(segment))
		r.rewrite(m, log, func(latest []byte) { copy(segment, latest) })
		stateRecords(segment)[applied][4] ^= 1
	})
	r.must(m.RestoreDisk(earlier.Dir))
	r.must(m.Start())
	if r.wantKeysListed(); r.timesMissed() == 0 {
		t.Error("the flipped bit has cost the log nothing")
	}
}

// Either bit makes every later commit fail on that member alone, whose old records then match their old digest.
func TestAProcessThatWouldSkipChangesTakesAnothersCopy(t *testing.T) {
	t.Parallel()
	for name, bit := range map[string]struct {
		near string
		at   int
	}{"the name of the term's key": {"\x0a\x04term\x10", 2}, "the last compaction": {"finishedCompactRev", len("finishedCompactRev") + 5}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, cluster.Config{Controls: 3})
			r.addKeys(300) // so that the log no longer has the term's beginning
			_, others := r.elected()
			victim := others[0]
			r.must(victim.Stop())
			r.rewrite(victim, database, func(data []byte) {
				for i := bytes.Index(data, []byte(bit.near)); i >= 0; i = bytes.Index(data, []byte(bit.near)) {
					data[i+bit.at] ^= 1
					data = data[i+1:]
				}
			})
			r.must(victim.Start())
			for range 2 { // the other follower misses the changes, so the victim is elected if it still votes
				r.awaitReady(r.controls...)
				elected, others := r.elected()
				others = slices.DeleteFunc(others, func(m *cluster.Member) bool { return m == victim })
				others[0].Kill()
				r.addKeyBriefly() // which fails if the victim has left already
				elected.Kill()
				r.must(others[0].Start())
				r.becomeReadyIn(2*brief, others[0])
				r.supervise()
				r.wantAllKeys()
			}
			r.await("it has set its copy aside", func() bool { return timesInWholeLog(victim, "setting aside") > 0 })
			r.awaitReady(r.controls...)
			r.setAside(victim, "damaged-*")
			r.wantAllKeys()
		})
	}
}

// A process checks its own database only as it starts.
func TestARunningProcessThatSkipsChangesIsOutvoted(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	_, others := r.elected()
	victim := others[0]
	beforeRevision := []byte("term\x10\x02\x18")
	r.await("it is outvoted", func() bool {
		if timesInWholeLog(victim, "differs from") > 0 {
			return true
		}
		victim.Pause()
		r.flip(victim, database, beforeRevision, len(beforeRevision))
		victim.Resume()
		r.addKeys(1)
		time.Sleep(brief)
		return false
	})
	r.awaitReady(r.controls...)
	r.wantAllKeys()
}
