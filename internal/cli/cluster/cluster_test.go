package cluster

import (
	"os"
	"path/filepath"
	"testing"
)

// H420.
func TestSecretsThatWereCutShortAreMadeAgain(t *testing.T) {
	dir := t.TempDir()
	c := &Cluster{cfg: Config{Dir: dir, Binary: filepath.Join(dir, "heatsink")}}
	initAs := func(script string) error {
		if err := os.WriteFile(c.cfg.Binary, []byte("#!/bin/sh\nmkdir \"$3\" && cd \"$3\" && "+script), 0o700); err != nil {
			t.Fatal(err)
		}
		return c.initSecrets()
	}
	if initAs("touch half && exit 1") == nil {
		t.Fatal("a failed init has passed")
	}
	for _, script := range []string{"touch whole", "touch again"} {
		if err := initAs(script); err != nil {
			t.Fatal(err)
		}
		if files, err := os.ReadDir(c.Secrets()); err != nil || len(files) != 1 || files[0].Name() != "whole" {
			t.Fatalf("after %q, the secrets are %v: %v", script, files, err)
		}
	}
}
