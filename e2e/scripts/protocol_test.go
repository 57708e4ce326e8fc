package scripts

import "testing"

func TestARepeatedDeleteTableDescribesItsTable(t *testing.T) {
	play(t, "protocol/repeated_delete_table_is_dated_1970.py")
}

func TestAQueryHasNoLastKeyWhereNoneCanFollow(t *testing.T) {
	play(t, "protocol/query_has_a_needless_last_key.py")
}

func TestAStrongScanGetsNoOldPage(t *testing.T) {
	check(t, "case-stale-scan", "--promise", "17")
}
