package partition

import (
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// Join makes the left state that of a merged partition. It is the inverse of Divide, and moves no data either.
//
// The left's clock goes on. The right's stopped when it froze, so what it had
// left to wait for is waited for from now: a merge can only lengthen a wait.
func Join(w store.Writer, left, right *wire.PartitionState, joined *wire.Descriptor) {
	right = right.CloneVT()
	Configure(left, right.Settings)
	right.Settings = left.Settings
	followTTLSetting(w, left)
	followTTLSetting(w, right)

	held := slices.Concat(holdings(left), holdings(right))
	joinFeeds(left, right)
	joinHistories(left, right)
	joinDedup(left, right)
	joinDenials(left, right)
	joinCuts(w, left, right)
	joinComparisons(left, right)
	if right.Transactions != nil {
		raiseEpoch(left, right.Transactions.Epoch)
		left.Transactions.SalvagedIn = max(left.Transactions.SalvagedIn, right.Transactions.SalvagedIn)
	}
	if x := left.Expiry; x != nil { // a pass that was under way starts again
		left.Expiry = &wire.Expiry{Attribute: x.Attribute, Earliest: earlier(x.Earliest, right.Expiry.Earliest), RestUntilMs: x.RestUntilMs}
	}
	// The left's own census will walk on into the right's items.
	if left.Census == nil && right.Census != nil {
		left.Census = &wire.Census{Next: familySpan(store.Items, right.Desc).Start, Items: left.Items, Bytes: left.Bytes, Indexes: wire.AddCounts(nil, left.Indexes)}
	}
	left.Desc, left.Items, left.Bytes = joined, left.Items+right.Items, left.Bytes+right.Bytes
	left.Indexes = wire.AddCounts(left.Indexes, right.Indexes)
	inheritHoldings(left, held)
	joinBans(left, right)
	left.Level, left.FedEpoch = max(left.Level, right.Level), max(left.FedEpoch, right.FedEpoch)
	left.SinceRestore = max(left.SinceRestore, right.SinceRestore)
	left.Pledge = wire.JoinPledges(left.Pledge, right.Pledge)
}

// joinDedup keeps each volume until both its halves may go.
func joinDedup(left, right *wire.PartitionState) {
	if right.Dedup == nil {
		return
	}
	if left.Dedup == nil {
		left.Dedup = &wire.Dedup{Volumes: []*wire.Dedup_Volume{{}, {}}, Open: right.Dedup.Open, OpenedMs: left.ClockMs}
	}
	inheritForgotten(left.Dedup, right.Dedup)
	for i, theirs := range right.Dedup.Volumes {
		if theirs.KeepUntilMs != 0 {
			remaining := theirs.KeepUntilMs - min(theirs.KeepUntilMs-1, right.ClockMs)
			joinVolume(left.Dedup.Volumes[i], theirs, left.ClockMs+remaining)
		}
	}
}

func inheritForgotten(ours, theirs *wire.Dedup) {
	ours.ForgottenUuidMs = max(ours.ForgottenUuidMs, theirs.ForgottenUuidMs)
	ours.ForgottenSigned = latecopy.JoinDates(ours.ForgottenSigned, theirs.ForgottenSigned)
}

func joinVolume(ours, theirs *wire.Dedup_Volume, keepUntilMs uint64) {
	ours.KeepUntilMs = max(ours.KeepUntilMs, keepUntilMs)
	ours.NewestUuidMs = max(ours.NewestUuidMs, theirs.NewestUuidMs)
	ours.SignedAheadMs = max(ours.SignedAheadMs, theirs.SignedAheadMs)
	ours.LatestOtherMs = max(latestOther(ours), latestOther(theirs))
	ours.Signed = latecopy.JoinDates(ours.Signed, theirs.Signed)
}
