package mark

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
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

	loop := filepath.Join(t.TempDir(), "loop")
	if err := os.Symlink(loop, loop); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(filepath.Join(loop, "mark")); err == nil {
		t.Error("a folder that can't be searched was taken to have no mark")
	}
}

func TestAPlaceThatIsCopiedWithTheDataIsRefused(t *testing.T) {
	data, elsewhere := t.TempDir(), t.TempDir()
	link := filepath.Join(elsewhere, "link")
	if err := errors.Join(os.Mkdir(filepath.Join(data, "sub"), 0o700), os.Symlink(filepath.Join(data, "sub"), link)); err != nil {
		t.Fatal(err)
	}
	t.Chdir(data)
	for _, dir := range []string{data, filepath.Join(data, "new", "marks"), "marks", link} {
		if err := (Config{dir}).Prepare(data); err == nil || !strings.Contains(err.Error(), "inside --dir") {
			t.Errorf("%s got %v", dir, err)
		}
	}
	if err := (Config{elsewhere}).Prepare(data); (err == nil) != inMemory(elsewhere) {
		t.Errorf("a folder on the data's own file system got %v; it is in memory: %v", err, inMemory(elsewhere))
	}
	if err := (Config{filepath.Join(os.DevNull, "marks")}).Prepare(data); err == nil {
		t.Error("a folder that can't be made was accepted")
	}
	if err := (Config{}).Prepare(data); err != nil {
		t.Errorf("the default got %v", err)
	}
	if err := (Config{}).Prepare(defaultDir); err == nil {
		t.Error("the default was accepted as the data folder too")
	}
}

func TestACopyOfAMarkProvesNothing(t *testing.T) {
	for name, putBack := range map[string]func(path string, text []byte, written time.Time) error{
		"as another file": func(path string, text []byte, _ time.Time) error {
			folder := filepath.Dir(path)
			return errors.Join(os.Rename(folder, folder+"-aside"), os.Mkdir(folder, 0o700), os.WriteFile(path, text, 0o600))
		},
		"in place": func(path string, text []byte, _ time.Time) error {
			time.Sleep(2 * writeLimit)
			return os.WriteFile(path, text, 0o600)
		},
		"in place, with its dates": func(path string, text []byte, written time.Time) error {
			return errors.Join(os.WriteFile(path, text, 0o600), os.Chtimes(path, written, written))
		},
	} {
		t.Run(name, func(t *testing.T) { wantNoProofFrom(t, putBack) })
	}
}

// K8, a limit. A machine's snapshot brings back the very file, as if the runs in between had had another.
func TestAMarkThatIsRestoredWithTheMemoryIsBelievedUntilAReboot(t *testing.T) {
	restored, discarded := filepath.Join(t.TempDir(), "mark"), filepath.Join(t.TempDir(), "mark")
	for _, run := range [][2]string{{restored, "early"}, {discarded, "late"}} {
		f := wantMark(t, run[0], "")
		f.Set([]byte(run[1]))
		f.Close()
	}
	f := wantMark(t, restored, "early")
	f.boot[0]++ // as if the machine had been booted since
	f.Set([]byte("early"))
	f.Close()
	wantMark(t, restored, "")
}

func wantNoProofFrom(t *testing.T, putBack func(path string, text []byte, written time.Time) error) {
	path := Config{t.TempDir()}.Path("cluster", "10.0.0.1:7100")
	f := wantMark(t, path, "")
	f.Set([]byte("early"))
	text, err := os.ReadFile(path)
	f.Set([]byte("late"))
	f.Close()
	if err := errors.Join(err, putBack(path, text, time.Now().Add(-time.Second))); err != nil {
		t.Fatal(err)
	}
	f = wantMark(t, path, "")
	f.Set([]byte("its own"))
	f.Close()
	wantMark(t, path, "its own")
}
