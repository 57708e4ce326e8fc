package replica

import (
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// saveState is called for every batch of entries. The table's description and indexes can be tens of kilobytes, and
// seldom change, so they have a key of their own.
func (s *stateMachine) saveState(w store.Writer) {
	st, whole := s.state, s.state.Settings
	if s.stored == nil || s.stored.Version != whole.Version {
		described := &wire.Settings{Version: whole.Version, Description: whole.Description, Indexed: whole.Indexed}
		w.Set(recordKey(st.Desc.Table, st.Desc.Id, kindDescription), marshal(described))
		s.stored = whole.CloneVT()
		s.stored.Description, s.stored.Indexed = nil, nil
	}
	st.Settings = s.stored
	w.Set(recordKey(st.Desc.Table, st.Desc.Id, kindState), marshal(st))
	st.Settings = whole
}

func loadDescription(st *wire.PartitionState, value []byte) {
	described := new(wire.Settings)
	must(level.Unmarshal(value, described))
	if st != nil && st.Settings.Version == described.Version {
		st.Settings.Description, st.Settings.Indexed = described.Description, described.Indexed
	}
}

func deleteState(w store.Writer, name Name) {
	w.Delete(recordKey(name.Table, name.Partition, kindState))
	w.Delete(recordKey(name.Table, name.Partition, kindDescription))
}
