package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestControlStartsOnAFullDiskThoughItsClaimIsDamaged(t *testing.T) {
	play(t, "disks/damaged_claim_stops_a_start_on_a_full_disk.py", "--catalog")
}

func TestNoLongerNoInodesNoWayOut(t *testing.T) {
	replay(t, "disks/no_inodes_no_way_out.py")
}

func TestNoLongerStopOnStalledDiskHangs(t *testing.T) {
	replay(t, "disks/stop_on_stalled_disk_hangs.py")
}

func TestNoLongerFailedSnapshotsRepeatInSilence(t *testing.T) {
	replay(t, "disks/failed_snapshots_repeat_in_silence.py")
}

func TestTrustDisksLosesNoWrite(t *testing.T) {
	check(t, "case-trusted-old-disk", "--promise", "1")
}

func TestAnOldDiskWithItsMarkLosesNoWrite(t *testing.T) {
	check(t, "case-old-mark", "--promise", "103")
}

func TestANodeWithSlowReadsHandsOver(t *testing.T) {
	play(t, "disks/slow_reads_keep_the_lead.py")
}

func TestAStalledControlProcessHandsOver(t *testing.T) {
	play(t, "disks/stalled_control_keeps_the_lead.py")
	play(t, "disks/stalled_control_keeps_the_lead.py", "--one-file")
}

func TestEveryReaderSeesTheLatestWrites(t *testing.T) {
	replay(t, "disks/latest_writes_are_missed.py")
}

// It has found nothing wrong, and takes two minutes.
func TestSlowRefillsAndBackupsSeeOneMoment(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	play(t, "disks/slow_copies_see_one_moment.py")
}
