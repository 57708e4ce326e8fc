package disk

import (
	"testing"
)

// Only the wording of Pebble's error tells this from damage.
func TestALaterFormatOfPebblesIsNotDamage(t *testing.T) {
	fs, _ := soundStore(t)
	later := copyFolder(t, fs).overlaidWith(folder{"marker.format-version.000099.099": nil})
	if e, err := Open(options(later.disk(t))); err == nil {
		e.Close()
		t.Errorf("it opened; the store was given up: %v", e.Fresh())
	}
}
