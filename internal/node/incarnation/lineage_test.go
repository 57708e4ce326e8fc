package incarnation

import (
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// A machine starts runs, and keeps the mark of the last.
type machine struct{ mark []byte }

type run struct {
	boot    uint64
	lineage *wire.Lineage
}

func (m *machine) start(disk *memory.Engine, newBoot uint64) run {
	i := Begin(disk, m.mark, newBoot<<32)
	lineage := i.Lineage(disk)
	m.mark = i.Stamp(disk)
	return run{i.Boot, lineage}
}

func TestARunElsewhereDisprovesTheMarkThatItLeftBehind(t *testing.T) {
	var home, away machine
	disk := memory.New()
	home.start(disk, 1)
	copied := disk.Clone()
	away.start(copied, 2)
	away.mark = nil // it reboots
	seen := away.start(copied, 3)
	for serial := range uint64(2) {
		if back := home.start(disk, 4+serial); !Disproves(seen.lineage, back.lineage, back.boot) {
			t.Errorf("%v doesn't disprove %v", seen, back)
		}
	}
}

// Whichever earlier run a peer saw last, it must not hold that against a node that has kept to one mark.
func TestNoEarlierRunDisprovesATrueMark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var m machine
		var runs []run
		disk, copies := memory.New(), []*memory.Engine{memory.New()}
		for serial, step := range rapid.SliceOfN(rapid.SampledFrom([]string{"restart", "reboot", "old disk"}), 1, 30).Draw(t, "steps") {
			switch step {
			case "reboot":
				m.mark = nil
			case "old disk":
				disk = rapid.SampledFrom(copies).Draw(t, "copy").Clone()
			}
			latest := m.start(disk, uint64(serial+1))
			for _, seen := range runs {
				if Disproves(seen.lineage, latest.lineage, latest.boot) {
					t.Fatalf("%v disproves %v", seen, latest)
				}
			}
			runs, copies = append(runs, latest), append(copies, disk.Clone())
		}
	})
}
