package wire

import (
	"path"
	"slices"
)

// Covers reports whether one of the key's patterns matches the table's name. A hidden table goes by the name of its owner.
func (k *AccessKey) Covers(table string) bool {
	return slices.ContainsFunc(k.GetTables(), func(pattern string) bool {
		if pattern == "*" {
			return true
		}
		matched, _ := path.Match(pattern, OwnerOf(table)) // control accepts no malformed pattern
		return matched
	})
}

// RulesCluster reports whether the key may manage nodes and other keys.
func (k *AccessKey) RulesCluster() bool {
	return k.GetAdmin() && slices.Contains(k.Tables, "*")
}
