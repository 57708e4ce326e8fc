package replica

import (
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// saveState is called for every batch of entries. The table's description, indexes and preparation can be tens of kilobytes, and
// seldom change, so they have a key of their own.
func (s *stateMachine) saveState(w store.Writer) {
	st, whole := s.state, s.state.Settings
	if s.stored == nil || s.stored.Version != whole.Version {
		described := &wire.Settings{Version: whole.Version, Description: whole.Description, Indexed: whole.Indexed, Preparation: whole.Preparation}
		w.Set(recordKey(st.Desc.Table, st.Desc.Id, kindDescription), marshal(described))
		s.stored = whole.CloneVT()
		s.stored.Description, s.stored.Indexed, s.stored.Preparation = nil, nil, nil
	}
	st.Settings = s.stored
	w.Set(recordKey(st.Desc.Table, st.Desc.Id, kindState), marshal(st))
	st.Settings = whole
}

func loadDescription(st *wire.PartitionState, value []byte) {
	described := new(wire.Settings)
	must(level.Unmarshal(value, described))
	if st != nil && st.Settings.Version == described.Version {
		st.Settings.Description, st.Settings.Indexed, st.Settings.Preparation = described.Description, described.Indexed, described.Preparation
	}
}

func deleteState(w store.Writer, name Name) {
	w.Delete(recordKey(name.Table, name.Partition, kindState))
	w.Delete(recordKey(name.Table, name.Partition, kindDescription))
}
