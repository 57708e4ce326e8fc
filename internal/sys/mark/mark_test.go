package mark

import (
	"os"
	"path/filepath"
	"testing"
)

func wantMark(t *testing.T, path, want string) *File {
	t.Helper()
	f, mark, err := Open(path)
	if err != nil || string(mark) != want {
		t.Fatalf("the mark is %q, want %q: %v", mark, want, err)
	}
	t.Cleanup(f.Close)
	return f
}

func TestAMarkOutlivesItsProcessButNotAReboot(t *testing.T) {
	path := Config{t.TempDir()}.Path("cluster", "10.0.0.1:7100")
	f := wantMark(t, path, "")
	f.Set([]byte("a long mark"))
	f.Set([]byte("short"))
	if _, _, err := Open(path); err == nil {
		t.Error("two processes have the same mark")
	}
	f.Close()

	f = wantMark(t, path, "short")
	f.boot[0]++
	f.Set([]byte("of another boot"))
	f.Close()
	wantMark(t, path, "")
}

func TestAProcessRunsWithoutAMarkButNotBesideOneThatItCannotReplace(t *testing.T) {
	wantMark(t, filepath.Join(t.TempDir(), "no folder", "mark"), "").Set([]byte("goes nowhere"))

	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(filepath.Join(t.TempDir(), "elsewhere"), link); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(link); err == nil {
		t.Error("a link was accepted")
	}
}
