package scripts

import "testing"

func TestControlStartsOnAFullDiskThoughItsClaimIsDamaged(t *testing.T) {
	play(t, "survivors-and-dates/claim_on_a_full_disk.py", "--catalog")
}
