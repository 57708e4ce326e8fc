package backups

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoPlaceOpensTheBackupsToCallers(t *testing.T) {
	for _, c := range []struct{ places, backups, want string }{
		{"file:///mnt/backups-out/ file:///mnt/in", "file:///mnt/backups", "<nil>"},
		{"file:///mnt", "file:///mnt/backups", "holds the store"},
		{"file:///mnt/backups/", "file:///mnt/backups", "holds the store"},
		{"file:///a/out file:///b/out", "file:///mnt/backups", "two places have the name out"},
		{"file:///mnt/out", "", "need --backups"},
	} {
		if _, err := OpenPlaces(t.Context(), strings.Fields(c.places), c.backups); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s beside %s: %v", c.places, c.backups, err)
		}
	}
}
