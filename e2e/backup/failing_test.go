package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// A backup never gives up by itself, so whoever watches the cluster must be told that it is getting nowhere.
func TestAFailingBackupShowsInStatusAndMetrics(t *testing.T) {
	dir, cfg := inFolder(t)
	check(t, os.WriteFile(filepath.Join(dir, "data"), nil, 0o600)) // where a folder should be
	s := start(t, cfg)
	s.createTable("scores", 1)
	status := func() ([]byte, error) {
		cmd := exec.CommandContext(s.ctx, clustertest.Binary(t), "status", "--check", "--cluster", cluster.ManifestName)
		cmd.Dir = s.Dir()
		return cmd.CombinedOutput()
	}
	s.await("all else is well", func() bool {
		_, err := status()
		return err == nil
	})
	s.startBackup("scores")
	s.await("the backup says what is wrong", func() bool { return strings.Contains(s.command("backups"), "not a directory") })

	if out, err := status(); err == nil || !strings.Contains(strings.ToLower(string(out)), "backup") {
		t.Errorf("status --check says nothing of it, and ends with %v:\n%s", err, out)
	}
	for _, m := range s.Members(cluster.Control) {
		metrics, err := m.Scrape(s.ctx)
		check(t, err)
		for series, value := range metrics {
			if strings.HasPrefix(series, "heatsink_") && strings.Contains(series, "backup") && value > 0 {
				return
			}
		}
	}
	t.Error("no metric of control tells of backups")
}
