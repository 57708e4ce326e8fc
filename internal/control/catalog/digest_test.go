package catalog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// etcd panics at each of these, but for the first, after which it serves an empty catalog.
func TestDamageOutsideTheRecordsIsFound(t *testing.T) {
	cfg := soleConfig(t)
	var member string
	if !runSoleMember(t, cfg, func(e *etcd) { member = e.Server.MemberID().String() }) {
		t.Fatal("a new catalog took no write")
	}
	path := must(readLog(must(logDirs(cfg.Dir))[0])).database
	must(checkDatabase(path))
	sound := must(os.ReadFile(path))
	for was, is := range map[string]string{
		"key":                   "kex",
		"members_removed":       "mem\x22ers_removed",
		"clusterVersion3.":      "clusterVersion3&",
		"storageVersion3.":      "storageVersion7.",
		member + `{"id"`:        "x" + member[1:] + `{"id"`,
		`"peerURLs":[`:          `"peerURLs":{`,
		"\x00\x00\x00\x03_\x00": "\x00\x00\x00\x03\x7f\x00",
	} {
		damaged := filepath.Join(t.TempDir(), "db")
		must(0, os.WriteFile(damaged, bytes.ReplaceAll(sound, []byte(was), []byte(is)), 0o600))
		if _, err := checkDatabase(damaged); err == nil {
			t.Errorf("with %q for %q, it passes for sound", is, was)
		}
	}
}
