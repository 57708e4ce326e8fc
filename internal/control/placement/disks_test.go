package placement

import (
	"testing"
	"time"
)

// disks reports for a world's nodes, whose items take half as much again as their size. Like real reports, these are two seconds old.
type disks struct {
	*world
	sizes   map[string]float64
	weighed []map[string]float64
}

// withDisks makes 100 GB of items on each node fill so much of its disk.
func withDisks(t *testing.T, nodes int, filled float64) *disks {
	d := &disks{world: withData(t, nodes, 100*gb), sizes: map[string]float64{}}
	d.SetGrace(testGrace, testGrace)
	for address := range d.zones {
		d.sizes[address] = 150 * gb / filled
	}
	return d
}

func (d *disks) used() map[string]float64 {
	used := map[string]float64{}
	for _, p := range d.truth {
		for _, address := range p.Voters {
			used[address] += 1.5 * float64(p.Bytes)
		}
	}
	return used
}

func (d *disks) filled(address string) float64 { return d.used()[address] / d.sizes[address] }

// run returns the number of moves.
func (d *disks) run(length time.Duration) (moves int) {
	for end := d.now + length; d.now < end; {
		done := d.pending
		for _, s := range done {
			d.carryOut(s)
		}
		d.pending = nil
		used := d.used()
		d.weighed = append(d.weighed, used)[max(0, len(d.weighed)-2):]
		for address, size := range d.sizes {
			d.SetDisk(address, int64(size), int64(d.weighed[0][address]))
		}
		for _, s := range done {
			if s.Kind == Move && used[s.To] > mostFilled*d.sizes[s.To] {
				d.t.Fatalf("%s was filled to %.3f, since %s", s.To, used[s.To]/d.sizes[s.To], s.Reason)
			}
		}
		moves += count(d.second(), Move)
	}
	return moves
}

func TestALostZoneIsRebuiltOnlyAsFarAsTheSurvivorsHaveRoom(t *testing.T) {
	d := withDisks(t, 6, 0.6)
	d.setZone("a", Dead)
	d.run(3 * time.Minute)
	if filled := d.filled(name(1)); filled < 0.79 || !d.OutOfRoom() || d.Outlook().Obstacle == "" {
		t.Errorf("a survivor is filled to %.3f, and the outlook is %+v", filled, d.Outlook())
	}
	for address := range d.sizes {
		d.sizes[address] *= 2
	}
	if d.run(3 * time.Minute); d.OutOfRoom() || d.Outlook() != (Outlook{}) {
		t.Errorf("with larger disks the outlook is %+v", d.Outlook())
	}
}

func TestADeadNodeIsRebuiltInOtherZonesOnceItsOwnHasNoRoom(t *testing.T) {
	d := withDisks(t, 6, 0.6)
	d.set(name(0), Dead)
	if d.run(5 * time.Minute); d.Usage(name(0)).Replicas > 0 || d.filled(name(3)) < 0.79 {
		t.Errorf("it still has %d replicas, and its neighbour is filled to %.3f", d.Usage(name(0)).Replicas, d.filled(name(3)))
	}
	if moves := d.run(5 * time.Minute); moves > 100 {
		t.Errorf("%d more moves", moves)
	}
}

func TestASmallDiskGetsNoMoreThanItHasRoomFor(t *testing.T) {
	d := withDisks(t, 6, 0.5)
	small := d.addNode(3)
	d.sizes[small] = 20 * gb
	if d.run(5 * time.Minute); d.filled(small) < 0.75 {
		t.Errorf("it is filled only to %.3f", d.filled(small))
	}
}

func TestReplicasLeaveADiskThatStaysOverfilledAndDoNotComeBack(t *testing.T) {
	d := withDisks(t, 6, 0.5)
	d.sizes[name(0)] = 150 * gb / 0.89
	if moves := d.run(2 * time.Minute); moves > 0 {
		t.Errorf("%d moves, at 89%%", moves)
	}
	d.sizes[name(0)] = 150 * gb / 0.95
	if moves := d.run(testGrace - time.Second); moves > 0 {
		t.Errorf("%d moves within the grace", moves)
	}
	if d.run(3 * time.Minute); d.filled(name(0)) > relieved || d.filled(name(0)) < mostFilled {
		t.Errorf("it is filled to %.3f", d.filled(name(0)))
	}
	if moves := d.run(5 * time.Minute); moves > 0 {
		t.Errorf("%d more moves", moves)
	}
	d.wantZones(3)
}

func TestNothingMovesAmongDisksThatAreAllOverfilled(t *testing.T) {
	if moves := withDisks(t, 6, 0.95).run(2 * time.Minute); moves > 0 {
		t.Errorf("%d moves", moves)
	}
}

func TestAPartitionThatCanTakeNoWritesIsRepairedOntoAFullerDisk(t *testing.T) {
	for used, repaired := range map[int64]bool{99: false, 100: true} {
		w := newWorld(t, 4, 0)
		w.edit(ID{1, 0}, func(p *Partition) { p.Voters, p.Bytes = []string{name(0), name(1), name(2)}, 2 })
		w.SetDisk(name(1), 100, used)
		w.SetDisk(name(3), 100, 85)
		w.set(name(0), Dead)
		if steps := w.second(); count(steps, Move) == 1 != repaired {
			t.Errorf("beside a disk that is %d%% full: %v", used, steps)
		}
	}
}
