package history

import "testing"

func TestABackupMustHoldATransactionWholeOrNotAtAll(t *testing.T) {
	attempt := func(r Request, saw ...uint64) Attempt {
		return Attempt{Request: r, Ended: 100, Outcome: Done, Saw: Value{List: saw, Count: uint64(len(saw))}}
	}
	read := func(backup uint64, key string, saw ...uint64) Attempt {
		return attempt(Request{Op: 100 + uint64(key[0]), Table: "t", Key: key, Kind: BackupRead, Backup: backup}, saw...)
	}
	transfer := attempt(Request{Op: 1, Kind: TransactWrite, Parts: []Part{{Table: "t", Key: "a", Kind: Append}, {Table: "t", Key: "b", Kind: Append}}})
	reset := attempt(Request{Op: 2, Table: "t", Key: "b", Kind: Reset})
	resetFirst := attempt(Request{Op: 3, Table: "t", Key: "b", Kind: StrongRead}, 2, 1)
	for name, c := range map[string]struct {
		torn   bool
		others []Attempt
	}{
		"both parts":                   {false, []Attempt{read(7, "a", 1), read(7, "b", 1)}},
		"neither":                      {false, []Attempt{read(7, "a"), read(7, "b")}},
		"one":                          {true, []Attempt{read(7, "a", 1), read(7, "b")}},
		"one, in another backup":       {false, []Attempt{read(7, "a", 1), read(8, "b")}},
		"one that may be overwritten":  {false, []Attempt{reset, read(7, "a", 1), read(7, "b", 2)}},
		"one that came after that did": {true, []Attempt{reset, resetFirst, read(7, "a", 1), read(7, "b", 2)}},
	} {
		if got := Check(&History{Attempts: append(c.others, transfer)}).Violations[BackupsWhole]; (got != nil) != c.torn {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
