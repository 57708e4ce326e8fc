package replica

import (
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// encodeCommand returns a log entry's data. Commands bear the cluster's level until the partition has applied
// that, so its log holds the level no later than the first command that needs it.
func encodeCommand(gate *level.Gate, state *wire.PartitionState, cmd *wire.Command) []byte {
	if at := uint32(gate.Level()); at > state.Level {
		cmd.Level = at
	}
	data := marshal(cmd)
	must(gate.Permits(data, cmd)) // or every replica of the older release would stop on it
	return data
}

// decodeCommand stops the process on anything that it doesn't know. The command shares the entry's bytes, which never change.
func decodeCommand(data []byte) *wire.Command {
	cmd := new(wire.Command)
	must(cmd.UnmarshalVTUnsafe(data))
	must(level.Supported(level.Level(cmd.Level)))
	must(level.Known(data, cmd))
	return cmd
}
