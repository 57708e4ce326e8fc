package controller

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// oldNamesKept is how many former names a table remembers once their writes' signatures have expired.
const oldNamesKept = 16

// formerNames are those that a backup's items have had. A restore under another name loads no request IDs,
// so if the items come back to one of these, by whatever way, a retry of a write to it could apply twice.
type formerNames []*wire.FormerName

// formerNamesOf returns those of a table that is restored from the backup. What the archive says of a name is in found.
// Without that, the name counts as written until the items were copied.
func formerNamesOf(backup *wire.Backup, target string, found formerNames, dateMs int64) (names formerNames) {
	old := backup.Table
	leave := func(name string, id uint64, byMs int64) {
		left := cmp.Or(found.find(name).CloneVT(), &wire.FormerName{Name: name, Table: id, LastWriteMs: byMs})
		left.LastWriteMs = min(left.LastWriteMs, dateMs)
		names = append(slices.DeleteFunc(names, func(n *wire.FormerName) bool { return n.Name == name }), left)
	}
	recorded := old.Restore.GetFormerNames()
	for i, n := range recorded {
		if len(recorded)-i < oldNamesKept || dateMs-n.LastWriteMs < latecopy.Life.Milliseconds() {
			names = append(names, n)
		}
	}
	if first := old.UnrecordedOrigin(); first != nil {
		leave(first.Table, 0, cmp.Or(old.CreatedMs, dateMs))
	}
	if target != old.Name {
		leave(old.Name, old.Id, dateMs)
	}
	return names
}

func (names formerNames) find(name string) *wire.FormerName {
	for _, n := range names {
		if n.Name == name {
			return n
		}
	}
	return nil
}
