package heat

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestWhateverWouldBeShedMayBe(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 1)), NewShedder(func() float64 { return 0 })
	shed, spared := 0, 0
	for now := time.Second; now < time.Hour; now += time.Duration(random.IntN(5)) * shedFor / 10 {
		table, hash := random.Uint64N(2)+random.Uint64N(2)*stripes, random.Uint64N(2)
		switch write := random.IntN(2) == 0; random.IntN(5) {
		case 0:
			s.Hear(now, []*wire.HeatHint{{Table: table, Hash: hash, Heat: 1, ShedReads: float32(random.IntN(2)), ShedWrites: float32(random.IntN(2))}})
		case 1:
			s.Refused(now, table, hash)
		default:
			switch may, is := s.MayShed(now, table), s.Shed(now, table, hash, nil, write); {
			case is && !may:
				t.Fatalf("at %v, a key is shed though its table's may not be", now)
			case is:
				shed++
			case !may:
				spared++
			}
		}
	}
	if shed == 0 || spared == 0 {
		t.Errorf("%d were shed, and %d needed no asking", shed, spared)
	}
}
