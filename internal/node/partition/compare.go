package partition

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Replicas that have applied the same entries must have the same items. A pass checks that, a stretch at a time:
// each voter reads the stretch as one entry left it. See journal/comparing-replicas.md.

// DigestWork is about the most that one stretch's digest reads. A list reads StepWork.
const DigestWork = 8 * StepWork

// comparisonOf returns the state's own, or the one that it is to begin with. Items from before level.Comparisons may include writes
// of release 0.2, among which a store can't notice a gap. So a partition that has had any owes a pass, and a new one doesn't.
func comparisonOf(st *wire.PartitionState) *wire.Comparison {
	if st.Comparison != nil {
		return st.Comparison
	}
	return &wire.Comparison{Owed: hasHadItems(st)}
}

func hasHadItems(st *wire.PartitionState) bool {
	return st.Dedup != nil || st.Items != 0 || st.Census != nil
}

// OwesComparison reports whether a pass is due at once.
func OwesComparison(st *wire.PartitionState) bool {
	return st.Comparison.GetOwed() || st.Comparison == nil && hasHadItems(st)
}

// NamesStretch reports whether the replicas are to read one. It accepts nil.
func NamesStretch(cmd *wire.CompareCommand) bool {
	return cmd != nil && (cmd.Step == wire.CompareCommand_DIGEST || cmd.Step == wire.CompareCommand_LIST)
}

func applyCompare(st *wire.PartitionState, cmd *wire.CompareCommand) (took bool) {
	c := comparisonOf(st)
	if cmd.Generation != st.Desc.Generation || cmd.Order < c.Order || cmd.Order == c.Order && cmd.Step == wire.CompareCommand_ORDER {
		return false
	}
	switch st.Comparison, c.Next = c, bytes.Clone(cmd.Start); cmd.Step {
	case wire.CompareCommand_ORDER:
		c.Owed, c.Order = true, cmd.Order
	case wire.CompareCommand_END:
		c.Owed, c.EndedMs = false, cmd.DateMs
	}
	return true
}

// joinComparisons has any pass that was under way start again.
func joinComparisons(left, right *wire.PartitionState) {
	if left.Comparison != nil || right.Comparison != nil {
		l, r := comparisonOf(left), comparisonOf(right)
		left.Comparison = &wire.Comparison{
			Owed: l.Owed || r.Owed, EndedMs: min(l.EndedMs, r.EndedMs), Order: min(l.Order, r.Order), HadDisputes: l.HadDisputes || r.HadDisputes,
		}
	}
}

// StretchWork returns about what reading a stretch of the partition takes, for the budget of background work.
func StretchWork(st *wire.PartitionState) int {
	return int(min(DigestWork, writeWork+st.Bytes+st.Items*visitWork))
}

// ReadStretch answers a command, from the disk as that command left it. It may run on any goroutine.
// Replicas with the same items stop at the same key. A row's size is left out, since each works that out for itself in a restore.
func ReadStretch(disk store.Reader, desc *wire.Descriptor, cmd *wire.CompareCommand) *wire.Stretch {
	s, items := &wire.Stretch{Next: cmd.Start}, familySpan(store.Items, desc)
	if cmd.Step == wire.CompareCommand_LIST {
		s.Next = walk(disk, items, s.Next, func(key, value []byte) int {
			it := &wire.Stretch_Item{Place: bytes.Clone(key), Item: bytes.Clone(decodeRow(value).item)}
			if isDisputed(value) {
				it.Dispute = DisputeAt(disk, key)
			}
			s.Items = append(s.Items, it)
			return it.SizeVT()
		}).next
		return s
	}
	digest := xxhash.New()
	var head []byte
	for work := 0; work < DigestWork; {
		s.Next = walk(disk, items, s.Next, func(key, value []byte) int {
			it := decodeRow(value).item
			head = append(binary.AppendUvarint(binary.AppendUvarint(head[:0], uint64(len(key))), uint64(len(it))), key...)
			_, _ = digest.Write(head) // it can't fail
			_, _ = digest.Write(it)
			work += visitWork + len(head) + len(it)
			return len(head) + len(it)
		}).next
		if s.Next == nil {
			break
		}
	}
	s.Digest = digest.Sum64()
	return s
}

// Differences takes each node's list of one stretch. It returns the items on which they differ, in order,
// and the key up to which all the lists reach, which is nil for the partition's end.
func Differences(lists map[string]*wire.Stretch, dateMs int64) (found []*wire.Stretch_Item, next []byte) {
	byPlace := map[string]map[string]*wire.Stretch_Item{}
	for node, list := range lists {
		if len(list.Next) > 0 && (next == nil || bytes.Compare(list.Next, next) < 0) {
			next = list.Next
		}
		for _, it := range list.Items {
			if byPlace[string(it.Place)] == nil {
				byPlace[string(it.Place)] = map[string]*wire.Stretch_Item{}
			}
			byPlace[string(it.Place)][node] = it
		}
	}
	nodes := slices.Sorted(maps.Keys(lists))
	for _, at := range slices.Sorted(maps.Keys(byPlace)) {
		if next != nil && at >= string(next) {
			break
		}
		held := byPlace[at]
		if !slices.ContainsFunc(nodes, func(node string) bool { return !held[node].EqualVT(held[nodes[0]]) }) {
			continue
		}
		dispute := &wire.Dispute{FoundMs: dateMs}
		for _, node := range nodes { // a replica that has lost an earlier dispute adds its item to that one's copies
			for _, c := range held[node].GetDispute().GetCopies() {
				addCopy(dispute, c.Item, c.Nodes...)
			}
		}
		for _, node := range nodes {
			if held[node].GetDispute() == nil {
				addCopy(dispute, held[node].GetItem(), node)
			}
		}
		found = append(found, &wire.Stretch_Item{Place: []byte(at), Dispute: dispute})
	}
	return found, next
}

func addCopy(d *wire.Dispute, it []byte, nodes ...string) {
	i := slices.IndexFunc(d.Copies, func(c *wire.Dispute_Copy) bool { return bytes.Equal(c.Item, it) })
	if i < 0 {
		i, d.Copies = len(d.Copies), append(d.Copies, &wire.Dispute_Copy{Item: it})
	}
	d.Copies[i].Nodes = slices.Compact(slices.Sorted(slices.Values(append(d.Copies[i].Nodes, nodes...))))
}

// ChangedBy visits the places of the items that a command may change, unless it is a write or a load.
func ChangedBy(table uint64, cmd *wire.Command, visit func(place []byte)) {
	for _, it := range cmd.GetSweep().GetPass().GetDue() {
		visit(it.Place)
	}
	for _, it := range cmd.GetDispute().GetItems() {
		visit(it.Place)
	}
	for _, g := range cmd.GetEntries().GetGroups() {
		for _, e := range g.Entries {
			eachChange(g, e, func(key []byte, _ *wire.Change) { visit(placeOf(table, g.Hash, key)) })
		}
	}
}
