package secrets

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// claimed returns a folder whose claim is the text.
func claimed(t *testing.T, text []byte) string {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, claimFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func claimIn(dir string) []byte { return must(os.ReadFile(filepath.Join(dir, claimFile))) }

func TestAFolderOfRelease02IsTakenAndThenClosedToIt(t *testing.T) {
	s := newSecrets(t)
	only := fmt.Sprintf("%s data of cluster %s, format 1", s.role, s.ClusterID) // 0.2 writes this, and refuses all else
	dir := claimed(t, []byte(only+"\n"))
	if newSecrets(t).Claim(dir) == nil {
		t.Error("another cluster took it")
	}
	if err := s.Claim(dir); err != nil || strings.TrimSpace(string(claimIn(dir))) == only {
		t.Errorf("it says %q: %v", claimIn(dir), err)
	}
	if s.Claim(claimed(t, []byte(strings.Repeat(s.claim(formatVersion+1)+"\n", 2)))) == nil {
		t.Error("a later release's folder was taken")
	}
}

func TestADamagedClaimIsMended(t *testing.T) {
	s, dir := newSecrets(t), t.TempDir()
	if err := s.Claim(dir); err != nil {
		t.Fatal(err)
	}
	whole, stranger := claimIn(dir), newSecrets(t)
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1
		if stranger.Claim(claimed(t, flipped)) == nil {
			t.Errorf("another cluster took %q", flipped)
		}
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			dir := claimed(t, damaged)
			if err := s.Claim(dir); err != nil || !bytes.Equal(claimIn(dir), whole) {
				t.Errorf("%q became %q: %v", damaged, claimIn(dir), err)
			}
		}
	}
}

func TestAFlippedBitInAClaimOfRelease02IsMended(t *testing.T) {
	s, stranger := newSecrets(t), newSecrets(t)
	whole := []byte(s.claim(oldestFormat) + "\n")
	for bit := range 8 * len(whole) {
		flipped := bytes.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		if claimLine.Match(flipped) && stranger.Claim(claimed(t, flipped)) == nil {
			t.Errorf("another cluster took %q", flipped)
		}
		if dir := claimed(t, flipped); s.Claim(dir) != nil || !strings.Contains(string(claimIn(dir)), s.claim(formatVersion)) {
			t.Errorf("%q became %q", flipped, claimIn(dir))
		}
	}
}
