package level

import "testing"

func TestALevelIsNeverCarriedBackIntoAnotherCluster(t *testing.T) {
	const first, second = 1, 2
	g := NewGate(0)
	for _, word := range []struct {
		cluster uint64
		at      Level
		follows bool
	}{{first, Oldest, true}, {second, Newest, true}, {first, Oldest, false}, {first, 0, true}, {second, Oldest, true}} {
		if err := g.Follow(word.cluster, word.at); (err == nil) != word.follows {
			t.Errorf("%+v: %v", word, err)
		}
		if g.Level() == Newest && g.Cluster() != second {
			t.Fatalf("after %+v, it has the second cluster's level in the first", word)
		}
	}
}
