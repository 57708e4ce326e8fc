package incarnation

import (
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A mark is outdated only by runs that use it. If a node runs on a copy of its disk with another mark, as on another machine,
// and then goes back, the mark that it left behind vouches for the disk that it left behind. Only a peer that saw the
// run in between can tell, so each run tells its peers its lineage.

// maxOrigins is how often a node can reboot while it is away, and still be found out.
const maxOrigins = 16

var originsKey = append(store.Node.Key(), "origins"...)

// Lineage must be called once, before the run's first Stamp.
func (i *Incarnation) Lineage(disk store.Engine) *wire.Lineage {
	var found stamp
	lineage := new(wire.Lineage)
	if value, _ := disk.Get(originsKey); lineage.UnmarshalVT(value) != nil {
		lineage.Origins = nil // which disproves nothing
	}
	lineage.FirstBoot = i.First
	if value, _ := disk.Get(stampKey); i.Boot == i.First && decode(value, &found) {
		lineage.Origins = append(lineage.Origins, found.Boot)
		lineage.Origins = lineage.Origins[max(0, len(lineage.Origins)-maxOrigins):]
		value, _ := lineage.MarshalVT() // generated code, which can't fail
		batch := disk.NewBatch()
		batch.Set(originsKey, value)
		batch.Commit()
	}
	return lineage
}

// Disproves reports whether a run that was seen shows that another's incarnation has been broken:
// the first began on a disk which that incarnation had written, and is no part of it.
func Disproves(seen, claimed *wire.Lineage, claimedBoot uint64) bool {
	return claimed != nil && seen.GetFirstBoot() != claimed.FirstBoot &&
		slices.ContainsFunc(seen.GetOrigins(), func(boot uint64) bool { return boot-claimed.FirstBoot <= claimedBoot-claimed.FirstBoot })
}
