package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestOnlyAWriteThatLacksRoomTakesTheBallastsBeforeTheStoreIsOpen(t *testing.T) {
	for failure, takes := range map[error]bool{syscall.ENOSPC: true, errors.New("the folder is another cluster's"): false} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			path := filepath.Join(dir, ballastFile)
			if err := os.WriteFile(path, nil, 0o600); err != nil {
				t.Fatal(err)
			}
			err := WriteBeforeOpen(dir, func() error {
				if _, err := os.Stat(path); err == nil {
					return failure
				}
				return nil
			})
			if _, missing := os.Stat(path); (err == nil) != takes || (missing != nil) != takes {
				t.Errorf("after %q it gave %v, and the ballast %v", failure, err, missing)
			}
		})
	}
}
