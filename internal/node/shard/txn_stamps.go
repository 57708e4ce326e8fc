package shard

import (
	"encoding/binary"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// stampStripes makes it rare for a write to spoil a read of another key, and takes 8 KiB.
const stampStripes = 1024

// stamps let a transaction of reads tell that an item has stood still. Rows have no versions, and equal values prove nothing.
// So the leader counts the entries that touch each stripe of hashes, from when it is first asked.
type stamps struct{ counts *[stampStripes]uint64 }

func (t *stamps) applied(cmd *wire.Command) {
	if t.counts == nil {
		return
	}
	if write := cmd.GetWrite(); write != nil {
		for it := range write.Items {
			if it.Change != nil || it.Lock != nil {
				t.counts[it.Hash%stampStripes]++
			}
		}
	} else if sweep := cmd.GetSweep(); sweep != nil {
		for _, hash := range partition.SweptHashes(sweep) {
			t.counts[hash%stampStripes]++
		}
	}
	for _, it := range cmd.GetDispute().GetItems() {
		t.counts[partition.HashAt(it.Place)%stampStripes]++
	}
}

// of returns the stamp of an item that is about to be read. No other leader, and no other shape of the partition, gives the same.
func (t *stamps) of(l *leadership, req *wire.Request, place []byte) (stamp []byte) {
	if l.locks.current()[string(place)] != nil {
		return nil
	}
	if t.counts == nil {
		t.counts = new([stampStripes]uint64)
	}
	for _, n := range [...]uint64{l.g.name.Partition, l.term, l.g.applied().Generation, t.counts[req.Hash%stampStripes]} {
		stamp = binary.AppendUvarint(stamp, n)
	}
	return stamp
}
