package control_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/secrets"
)

// A control process moves to another machine, helps to make a table, and moves back to the disk and the mark that it left.
// The only other process that has the table is down. The third was up when the first ran elsewhere.
func TestAControlMarkThatWasLeftBehindForgetsNoTable(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	informed, others := r.elected()
	lagging, traveller := others[0], others[1]
	traveller.Kill()
	home := t.TempDir()
	r.must(traveller.CopyDisk(home))
	id, err := secrets.ClusterID(r.Secrets())
	r.must(err)
	markPath := mark.Config{}.Path(id, traveller.Address)
	leftBehind, err := os.ReadFile(markPath)
	r.must(errors.Join(err, traveller.Reboot()))
	r.awaitReady(r.controls...)
	informed.Kill()
	r.create() // so the third has all that came before
	r.wantAllTables()
	r.must(informed.Start())
	r.awaitReady(r.controls...)
	time.Sleep(brief) // and has it in its database
	lagging.Kill()
	r.create()
	informed.Kill()
	traveller.Kill()

	r.must(errors.Join(traveller.RestoreDisk(home), os.WriteFile(markPath, leftBehind, 0o600)))
	r.must(errors.Join(lagging.Start(), traveller.Start()))
	time.Sleep(2 * brief)
	r.wantNoAnswer()
	r.must(informed.Start())
	r.wantAllTables()
}
