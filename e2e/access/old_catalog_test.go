package access

import (
	"errors"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// A table's whole life falls between the copy and the going back, so the nodes hold nothing of it.
func TestLateCopiesSpareTheNextTableThoughTheCatalogNeverKnewTheFirst(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx, copies := Patiently(t), t.TempDir()
	whileControlIsDown := func(do func(m *cluster.Member, copy string) error) {
		controls := c.Members(cluster.Control)
		cluster.Each(controls, (*cluster.Member).Kill)
		for _, m := range controls {
			Check(t, errors.Join(do(m, filepath.Join(copies, m.Name)), m.Start()))
		}
		Check(t, c.WaitReady(ctx))
	}
	create := func() {
		Check(t, workload.Until(ctx, func() error { return operator.CreateTable(ctx, lateCopyTable) }))
	}
	Check(t, operator.DeleteTable(ctx, lateCopyTable.Name))
	whileControlIsDown((*cluster.Member).CopyDisk)

	create()
	write := lateCopyText(c, router, client.Dynamo+"UpdateItem", "write", lateCopyAdd)
	deletion := lateCopyText(c, router, client.Dynamo+"DeleteTable", "deletion", `{"TableName":"scores"}`)
	for _, text := range []string{write, deletion} {
		if status, answer := lateCopySend(t, router, text)(); status != http.StatusOK {
			t.Fatal(status, answer)
		}
	}
	time.Sleep(2 * time.Second) // for the nodes to drop it
	for _, m := range c.Members(cluster.Node) {
		Check(t, errors.Join(m.Restart(), m.WaitReady(ctx))) // they must remember that
	}
	whileControlIsDown((*cluster.Member).RestoreDisk)

	create()
	Check(t, Send(operator, 0, "UpdateItem", "a write to the new table", lateCopyAdd).Err())
	for i, text := range []string{write, deletion} {
		status, _ := lateCopySend(t, router, text)()
		if gold := lateCopyGold(operator); gold != "1" {
			t.Errorf("late copy %d ended with status %d, and the new table's item reads: %s", i+1, status, gold)
		}
	}
}
