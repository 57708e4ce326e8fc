package clustertest

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// Release returns the program as it was at one of this repository's commits.
// It skips the test only in a copy of the source that came without its history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	if shallow, _ := exec.Command("git", "rev-parse", "--is-shallow-repository").Output(); string(shallow) != "false\n" {
		t.Skipf("it takes a full clone of the repository to build %s", commit)
	}
	return Program(t, Build{Name: commit, commit: commit})
}

// checkOut writes a commit's files to a folder.
func checkOut(commit, folder string) error {
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	if err != nil {
		return fmt.Errorf("finding the repository: %w", err)
	}
	packed, err := exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "--format=zip", "-0", commit).Output()
	if err != nil {
		return fmt.Errorf("git archive %s: %w", commit, err)
	}
	files, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		return err
	}
	return os.CopyFS(folder, files)
}
