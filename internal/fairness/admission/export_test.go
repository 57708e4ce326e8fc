package admission

import "time"

// Hot reports whether the key is hot.
func (t *Table) Hot(now time.Duration, hash uint64) bool {
	if t.live == nil {
		return false
	}
	k := t.live.keys.Find(hash)
	return k != nil && k.Hot(now)
}
