package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// Undecided is what a new leader knows of the end of its log, when it can't commit that because the follower that
// makes its majority has no room. It lets the leader serve reads meanwhile, which may be for as long as a node is down.
//
// A leader's log has every entry that earlier leaders committed. It commits one of its own only to learn which those are:
// each entry after its commit index may have been acknowledged, or may yet be overwritten. But an item that none of them
// changes has the same value either way. So a read of it is right if no later leader has been elected, and
// a round of heartbeats shows that as it does for any strong read (reads.go). Reads of the other items must wait.
//
// That holds only while the log's end leaves the partition's range, voters and settings as they are. And it says nothing of
// what will be committed, so no request ID may be called unknown: another node may still have that write in its log.
type Undecided struct {
	hashes   []uint64     // of the items that those entries change, in order
	anything bool         // one of them may do more than that
	pledge   *wire.Pledge // the most that any of them records
}

// surveyLog reads the entries that the leader has yet to apply.
func surveyLog(c *core) *Undecided {
	u := &Undecided{anything: c.state.Desc.Merge != nil}
	scanLog(c.host.Reader(), c.log.span(c.state.Applied+1, math.MaxUint64), false, func(e *raftpb.Entry) bool {
		u.add(e)
		return !u.anything
	})
	slices.Sort(u.hashes)
	return u
}

func (u *Undecided) add(e *raftpb.Entry) {
	if e.GetType() != raftpb.EntryNormal {
		u.anything = true
		return
	}
	switch kind := decodeCommand(e.Data).Kind.(type) {
	case nil, *wire.Command_Settle, *wire.Command_Credit, *wire.Command_Feed, *wire.Command_Transactions, *wire.Command_Cut, *wire.Command_Compare, *wire.Command_Tick, *wire.Command_Ship, *wire.Command_Misdating: // nil is a leader's first entry
	case *wire.Command_Pledge:
		u.pledge = wire.JoinPledges(u.pledge, kind.Pledge.Pledge)
	case *wire.Command_Write:
		for it := range kind.Write.Items {
			if it.Change != nil || it.Lock != nil || it.Unlock {
				u.hashes = append(u.hashes, it.Hash)
			}
		}
	case *wire.Command_Entries:
		for _, g := range kind.Entries.Groups {
			u.hashes = append(u.hashes, g.Hash)
		}
	case *wire.Command_Sweep:
		u.hashes = append(u.hashes, partition.SweptHashes(kind.Sweep)...)
	default:
		u.anything = true
	}
}

// needsSurvey reports whether a leader has been found short of a majority that can log, and has applied all that it can.
func needsSurvey(l *Leader) bool {
	logged := l.log.last.term == l.term // its own first entry, and so all before
	return l.undecided == nil && !l.established && l.followers.short && logged && l.state.Applied >= l.commit
}

// ReadOnly returns nil unless the leader isn't established, and yet can serve some reads.
func (l *Leader) ReadOnly() *Undecided {
	if l == nil || l.undecided == nil || l.undecided.anything || l.transferee != 0 {
		return nil
	}
	return l.undecided
}

// LeavesAlone reports whether the items with these hashes are sure to be as the leader has applied them.
func (u *Undecided) LeavesAlone(r keyspace.Range) bool {
	i, _ := slices.BinarySearch(u.hashes, r.First)
	return i == len(u.hashes) || u.hashes[i] > r.Last
}

// Pledge returns the most that the entries pledge. It accepts nil.
func (u *Undecided) Pledge() *wire.Pledge {
	if u == nil {
		return nil
	}
	return u.pledge
}
