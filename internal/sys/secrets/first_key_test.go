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

func TestTheEscrowsKeyLastsAndNoClientCanWorkItOut(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	seen := map[[32]byte]bool{}
	for _, before04 := range []bool{false, true, true} {
		dir := t.TempDir()
		_, err := Init(dir, "id", "secret")
		if check(err); before04 {
			check(writeIdentity(dir, identity{Version: secretsVersion, ClusterID: "same", AccessKey: "id", SecretKey: "secret"}))
		}
		exported := func(role Role) *Secrets {
			to := t.TempDir()
			check(Export(dir, role, "", to))
			s, err := Load(to, role)
			check(err)
			return s
		}
		key := *exported(Control).EscrowKey()
		if seen[key] {
			t.Error("it follows from the first access key")
		}
		seen[key] = true
		check(ReplaceFirstKey(dir))
		for _, step := range []Step{Begin, Switch, Finish} {
			_, err := Rotate(dir, step)
			if check(err); *exported(Control).EscrowKey() != key {
				t.Errorf("it has changed by the step %s", step)
			}
		}
		if id, err := readIdentity(exported(Node).dir); err != nil || id.EscrowSecret != "" {
			t.Errorf("a node is given it: %v", err)
		}
	}
}
