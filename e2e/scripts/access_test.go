package scripts

import "testing"

func TestNoLongerOneCreateTableFillsTheNodes(t *testing.T) {
	replay(t, "access/one_create_table_fills_the_nodes.py")
}

func TestKeysCreateTriesEveryRouter(t *testing.T) {
	play(t, "access/keys_create_tries_one_router.py")
}

func TestARevokedKeySplitsNothing(t *testing.T) {
	play(t, "access/revoked_key_splits_partitions.py")
}

func TestDenialsAtTheConsoleAreAudited(t *testing.T) {
	play(t, "access/console_denials_not_audited.py")
}
