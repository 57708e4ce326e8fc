package level

import (
	"errors"
	"fmt"
)

// Secrets don't tell clusters apart, since "heatsink found" can be run twice with the same ones. The origin of the escrow does:
// each founding has its own, every node keeps it on its disk, and a lost catalog takes it back from them. See journal/cluster-identity.md.

// ErrOtherCluster refuses a process of another founding.
var ErrOtherCluster = errors.New(`the two processes belong to different clusters with the same secrets, so "heatsink found" has been run twice: see docs/runbooks/old-catalog.md`)

// Cluster returns the origin of the escrow of the process's cluster, or zero if it has yet to hear of one.
// Whoever sends both must read the level first, or it could pass off a new cluster's level as the old one's.
func (g *Gate) Cluster() uint64 {
	if g == nil {
		return 0
	}
	return g.cluster.Load()
}

// Join takes the word of the process's own disk or of its control, and ignores zero.
func (g *Gate) Join(cluster uint64) {
	if cluster != 0 {
		g.cluster.Store(cluster)
	}
}

// CheckCluster comes before anything that another process sends. It passes if either has no cluster, as an empty node or release 0.5.
func (g *Gate) CheckCluster(theirs uint64) error {
	if ours := g.Cluster(); ours != theirs && ours != 0 && theirs != 0 {
		return ErrOtherCluster
	}
	return nil
}

// Follow takes control's word on its cluster and that one's level, for a process whose disk ties it to none.
// A level can't fall, so it fails if the process has a higher one from another cluster: that would finish this one's upgrade.
func (g *Gate) Follow(cluster uint64, at Level) error {
	if at == 0 {
		return nil
	}
	g.following.Lock()
	defer g.following.Unlock()
	if g.CheckCluster(cluster) != nil && at < g.Level() {
		return fmt.Errorf("control serves a cluster at level %d, and this process has been in another at level %d: start it again", at, g.Level())
	}
	g.Join(cluster)
	return g.Raise(at)
}
