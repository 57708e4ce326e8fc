package shard

import (
	"encoding/binary"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A catalog that has gone back to an old copy may lack the time to live that a partition has logged. Control then disowns
// those settings, and no item expires by them. Any one member that reaches control is enough for that:
//
//  1. Every node reports the settings with time to live that its replicas have logged, whether they lead or not.
//  2. It stores control's verdict, and passes it on to the other members, who store it too.
//  3. It reports disowned settings again and again. So the verdict is repeated for a member that missed it, and can be taken back.
//
// Expiry doesn't wait for a verdict, since it goes on while control is down.

// claim has the table's settings put to control in the next report.
func (r *reports) claim(t *table) {
	if !t.claimsDue {
		t.claimsDue, r.claimants = true, append(r.claimants, t)
	}
}

func (r *reports) takeClaims() (claims []*wire.ExpiryClaim) {
	r.claimants = slices.DeleteFunc(r.claimants, func(t *table) bool {
		t.claimsDue = false
		var digests []uint64
		for _, g := range t.sorted() {
			settings := g.replica.State().GetSettings()
			if digest := settings.Digest(); settings.GetTtlAttribute() != "" && !slices.Contains(digests, digest) {
				digests = append(digests, digest)
				claim := &wire.ExpiryClaim{Table: t.id, Digest: digest, TtlAttribute: settings.TtlAttribute, Disowned: t.disowns(settings)}
				claims, t.claimsDue = append(claims, claim), t.claimsDue || claim.Disowned
			}
		}
		return !t.claimsDue
	})
	return claims
}

// takeVerdict stores it, since a leader that restarts would expire items before control could repeat it.
func (s *Shard) takeVerdict(table uint64, verdict *wire.SettingsVerdict) {
	t := s.tables.byID[table]
	if t == nil || slices.Contains(t.disowned, verdict.Digest) == verdict.Disowned {
		return
	}
	t.disowned = slices.DeleteFunc(t.disowned, func(digest uint64) bool { return digest == verdict.Digest || t.goingBy(digest) == nil })
	if verdict.Disowned {
		t.disowned = append(t.disowned, verdict.Digest)
	}
	record, err := binary.Append(nil, binary.BigEndian, t.disowned)
	must(err)
	s.host.Batch().Set(tableKey(t.id, kindDisowned), record)
	s.host.Sync()
	s.reports.claim(t) // it may have been overtaken by a later one, which control will then repeat
}

// passOnVerdict is only for what comes from control itself, so that no verdict goes round for ever.
func (s *Shard) passOnVerdict(table uint64, verdict *wire.SettingsVerdict) {
	t := s.tables.byID[table]
	if t == nil {
		return
	}
	told := map[string]bool{s.cfg.Self.Address: true}
	for _, g := range t.goingBy(verdict.Digest) {
		for _, m := range g.replica.Descriptor().GetMembers() {
			if !told[m.Address] {
				told[m.Address] = true
				s.host.Send(m.Address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_Verdict{Verdict: verdict}})
			}
		}
	}
}

// goingBy returns the groups whose settings have the digest.
func (t *table) goingBy(digest uint64) (groups []*group) {
	for _, g := range t.sorted() {
		if g.replica.State().GetSettings().Digest() == digest {
			groups = append(groups, g)
		}
	}
	return groups
}

func (t *table) disowns(settings *wire.Settings) bool {
	return len(t.disowned) > 0 && slices.Contains(t.disowned, settings.Digest())
}
