package secrets

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReplacingTheFirstKeyKeepsTheClusterAndTheOldKey(t *testing.T) {
	dir := t.TempDir()
	if ReplaceFirstKey(dir) == nil {
		t.Error("an empty folder was taken for a cluster's secrets")
	}
	before, err := Init(dir, "", "")
	if err == nil {
		err = ReplaceFirstKey(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	after, err := Load(dir, Control)
	if err != nil || after.ClusterID != before.ClusterID || after.AccessKey == before.AccessKey || after.SecretKey == before.SecretKey {
		t.Fatalf("%v became %v: %v", before, after, err)
	}
	if kept, err := os.ReadFile(filepath.Join(dir, identityFile+".before-"+after.AccessKey)); !strings.Contains(string(kept), string(before.SecretKey)) {
		t.Errorf("the old secret is lost: %v", err)
	}
}
