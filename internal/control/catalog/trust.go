package catalog

import "heatsink/internal/rpc/wire"

// Serving reports whether the member is in a cluster that can take writes, and so needs no operator's word.
func (m *Member) Serving() bool {
	e := m.etcd.Load()
	return e != nil && m.Elected() != "" && m.redundant(e)
}

// Old reports whether the process waits with a log that its mark has shown to be an old copy.
func (m *Member) Old() bool { return m.hasLog.Load() && m.marker.behind.Load() }

// hasKept reports whether the process has served since it started, and so knows its best log to hold all that it has acknowledged.
// It needs no mark for that, whatever joins it has broken off since: it discards a log only for one that outranks it.
func (m *Member) hasKept(best log) bool {
	founding := m.servedIn.Load()
	return founding != 0 && foundingOf(best.term) >= founding
}

// Trust vouches for this process alone, and reports whether that was needed. A majority that are vouched for or have proof
// may found the cluster anew without hearing from the rest. If one of them has an old disk, the latest changes may be lost.
// A disk that is known to be old or empty is taken for the latest only if the operator has accepted that.
func (m *Member) Trust(evenIfOld bool) (waiting bool) {
	switch {
	case m.Serving():
		return false
	case m.Old() && !evenIfOld:
		return true
	case !m.hasLog.Load() && !evenIfOld:
		m.vouched.Store(int32(wire.Vouched_VOUCHED_EMPTY))
		return false
	}
	m.vouched.Store(int32(wire.Vouched_VOUCHED_LATEST))
	return true
}

// foundLog notes whether the process has a log, and returns the operator's word that holds for it.
// Until its logs have been read it seems empty, and a word that was given for that must not pass an old copy.
func (m *Member) foundLog(has bool) (vouched int32) {
	m.hasLog.Store(has)
	if vouched = m.vouched.Load(); wire.Vouched(vouched) == wire.Vouched_VOUCHED_EMPTY && m.Old() {
		m.vouched.CompareAndSwap(vouched, int32(wire.Vouched_NOT_VOUCHED))
		return int32(wire.Vouched_NOT_VOUCHED)
	}
	return vouched
}
