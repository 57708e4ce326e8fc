package scripts

import "testing"

func TestEachRoleRunsUnderItsSystemdUnitsFilter(t *testing.T) {
	play(t, "deploy/a_units_filter_kills_its_role.py")
}

func TestEachRoleRunsUnderTheFilterOfTheLastReleasesUnit(t *testing.T) {
	play(t, "deploy/a_units_filter_kills_its_role.py", "--released")
}
