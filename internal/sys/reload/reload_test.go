package reload

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyGoodFilesAreTaken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "number")
	synctest.Test(t, func(t *testing.T) {
		write := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		write("1")
		v, err := Open(func(texts []string) (*int, error) { n, err := strconv.Atoi(texts[0]); return &n, err }, path)
		if err != nil {
			t.Fatal(err)
		}
		go v.Follow(t.Context())
		for _, step := range []struct {
			text string
			want int
		}{{"", 1}, {"2", 2}, {"half", 2}, {"3", 3}} {
			write(step.text)
			time.Sleep(2 * lookEvery)
			if synctest.Wait(); *v.Current() != step.want {
				t.Errorf("after %q it is %d", step.text, *v.Current())
			}
		}
	})
}
