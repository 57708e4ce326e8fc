package main

import (
	"context"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

func (r *Run) level() int {
	var reply struct{ Level int }
	r.admin("Heatsink.DescribeUpgrade", object{}, &reply)
	return reply.Level
}

func (r *Run) roll(bin string, members ...*Member) {
	for _, m := range members {
		r.use(bin, m)
		r.restart(m)
		r.rest(time.Second)
	}
}

// fingerprint covers the names and contents of a folder's files.
func fingerprint(dir string) string {
	out, err := exec.Command("sh", "-ec", `find "$0" -type f -exec cksum {} + | sort`, dir).Output()
	must(err)
	return string(out)
}

// probeOldRelease expects it to exit on a member's folder, and to leave that alone.
func (r *Run) probeOldRelease(old string, m *Member) {
	defer r.down(syscall.SIGKILL, m)()
	before := fingerprint(m.dir)
	r.use(old, m)
	defer r.use(r.newBin, m)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, m.argv[0], m.argv[1:]...).CombinedOutput()
	r.judge(107, err != nil && ctx.Err() == nil && len(out) > 0, "the old release did not exit on the folder of %s", m.Name)
	r.judge(107, fingerprint(m.dir) == before, "the old release changed the folder of %s", m.Name)
}

// probeTooEarly asks for a stream and for recovery before the upgrade is finished.
func (r *Run) probeTooEarly(t *Table) {
	a, _ := r.admin("UpdateTable", object{"TableName": t.Name, "StreamSpecification": object{"StreamEnabled": true, "StreamViewType": "KEYS_ONLY"}}, nil)
	r.judge(106, a.is("ValidationException"), "before --finish, a stream was %s %s", a.Outcome, a.Reason)
	a, _ = r.admin("UpdateContinuousBackups", object{"TableName": t.Name, "PointInTimeRecoverySpecification": object{"PointInTimeRecoveryEnabled": true}}, nil)
	r.judge(106, a.is("ValidationException"), "before --finish, recovery was %s %s", a.Outcome, a.Reason)
}

// upgradeAmidHeat is the same with hot keys and six nodes, and with no other fault, so no ordinary request may be refused.
func (r *Run) upgradeAmidHeat() {
	old := r.bin
	r.usual()
	r.rest(4 * time.Second)
	for _, bin := range []string{r.newBin, old, r.newBin} {
		r.roll(bin, r.some(len(r.members()), r.members())...)
	}
	r.bin = r.newBin
	r.finishUpgrade()
	each(r.live, r.follow)
	r.rest(15 * time.Second)
}

func (r *Run) finishUpgrade() {
	var out string
	r.judge(106, r.await(60*time.Second, func() bool {
		var err error
		out, err = r.cli(30*time.Second, "upgrade", "--finish")
		return err == nil
	}), "--finish is still refused: %s", out)
}

// upgradeUnderLoad goes from $OLD_BIN to the new release, all the way back, and on to the end.
func (r *Run) upgradeUnderLoad() {
	old := r.bin
	gold, goods := r.market(Trade{Rate: 150, Keys: 8, Lifetime: 3 * time.Second, Hasty: true})
	r.players(r.table("players", false, 500, 500), 100)
	r.rest(4 * time.Second)
	span, first := Span{Start: r.now()}, r.level() // a new cluster takes a moment to reach its level
	arn := r.backUp(gold.Name)
	span.End, r.bin = r.now(), r.newBin
	order := r.some(len(r.members()), r.members())
	r.roll(r.newBin, order...)
	r.probeTooEarly(gold)
	r.roll(old, unless(r, r.some(len(order), order), nil)...)
	r.roll(r.newBin, order[1:]...)
	if r.control {
		r.probeOldRelease(old, r.nodes[0])
	}
	out, err := r.cli(30*time.Second, "upgrade", "--finish")
	r.judge(106, err != nil && r.level() == first, "with %s in the way, --finish went from level %d to %d: %s", order[0].Name, first, r.level(), out)
	r.roll(r.newBin, order[0])
	r.finishUpgrade()
	each(r.live, r.follow)
	r.backUpLedger(goods)
	r.probeOldRelease(old, r.nodes[0])
	r.probeOldRelease(old, r.controls[0])
	r.inflict(1, 1, r.leaderFaults(gold, goods)...)
	r.reboot(r.members()...)()
	r.judge(106, r.level() > first, "the level is %d again", first)
	if r.judge(108, arn != "" && r.restore(arn, "from-old"), "the old release's backup was not restored") {
		r.readWhole(OldBackupScan, span, gold.Name, object{"TableName": "from-old", "ConsistentRead": true})
	}
}

func init() {
	whole := slices.Concat(ledgerSafety, []int{23, 39, 93})
	scenarios = append(scenarios, &Scenario{Name: "tx-upgrade", Nodes: 3, Network: true, Old: true, Play: (*Run).upgradeUnderLoad,
		About: "transactions and indexes through a rolling upgrade from $OLD_BIN, back, and --finish, and then streams and recovery; control: its probes come at the wrong times, and must fail",
		Shows: map[int][]int{50: whole, 108: whole, 63: service}},
		&Scenario{Name: "upgrade", Network: true, Old: true, Play: (*Run).upgradeAmidHeat, Shows: map[int][]int{50: safety, 63: service},
			About: "the usual loads through a rolling upgrade from $OLD_BIN, back, and --finish, and then streams and recovery"})
}
