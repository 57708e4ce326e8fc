package partition

import (
	"bytes"
	"slices"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

const (
	// entriesInSection is about how many expiry entries are read for each item that expires. A section costs some 50 bytes of memory.
	entriesInSection = 64
	// sectionsInStep is more than a step has work for, unless they prove to be empty.
	sectionsInStep = 64
	// unread is the earliest date that there is, so a section that has it is read by the next pass.
	unread = 1
)

// A Calendar divides a partition's expiry entries into sections, and knows a date before which nothing in each expires.
// So a pass reads only the sections that have something due. It is in the leader's memory alone: a new leader's first pass
// reads all entries, and fills it. The zero value is ready, and it must be told of every command that applies.
type Calendar struct {
	fence, generation uint64
	sections          []section // in order. The first begins where the partition's entries do
	ahead             bool      // it has left out items that a sweep is to delete, and that sweep has yet to take
}

// A section ends where the next begins.
type section struct {
	start    []byte
	earliest int64
}

// follow starts afresh if the partition's hashes or its attribute may have changed, or the last sweep came to nothing.
func (c *Calendar) follow(st *wire.PartitionState) {
	if c.sections == nil || c.ahead || c.fence != st.Fence || c.generation != st.Desc.Generation {
		*c = Calendar{fence: st.Fence, generation: st.Desc.Generation, sections: []section{{familySpan(store.Expiries, st.Desc).Start, unread}}}
	}
}

// Applied notes the entries that a command has filed.
func (c *Calendar) Applied(st *wire.PartitionState, cmd *wire.Command, took bool) {
	if c.sections == nil {
		return
	}
	switch kind := cmd.Kind.(type) {
	case *wire.Command_Write:
		for it := range kind.Write.Items {
			if date := it.Change.GetExpiry(); date != never {
				c.note(placeOf(st.Desc.Table, it.Hash, it.Key), date)
			}
		}
	case *wire.Command_Dispute:
		for _, it := range kind.Dispute.Items {
			c.note(it.Place, it.Change.GetExpiry())
		}
	case *wire.Command_Sweep:
		for _, it := range kind.Sweep.Census.GetExpiring() {
			c.note(it.Place, it.Expiry)
		}
		if took && kind.Sweep.Pass != nil {
			c.ahead = false
		}
	}
}

func (c *Calendar) note(at place, date int64) {
	if len(c.sections) > 0 {
		r := &c.sections[c.sectionOf(refiled(at, store.Expiries))]
		r.earliest = earlier(r.earliest, date)
	}
}

func (c *Calendar) sectionOf(key []byte) int {
	i, begins := slices.BinarySearchFunc(c.sections, key, func(r section, key []byte) int { return bytes.Compare(r.start, key) })
	if begins {
		return i
	}
	return max(i-1, 0)
}

// cut has a section begin at the key, and returns its index.
func (c *Calendar) cut(key []byte) int {
	i := c.sectionOf(key)
	if bytes.Compare(c.sections[i].start, key) < 0 {
		c.sections = slices.Insert(c.sections, i+1, section{key, c.sections[i].earliest})
		i++
	}
	return i
}

// A route is the sections that one step of a pass is to read, up to the end of its stretch. The rest of that has nothing due.
type route struct {
	stretch
	visits  []visit
	skipped int64 // the earliest date in the rest
}

// A visit is a span of entries to read, and what stays in it.
type visit struct {
	store.Span
	sections []section
	count    int // in the last section
}

// plan returns the route from the position of the pass that is under way, or of a new one.
func (c *Calendar) plan(st *wire.PartitionState, wallMs int64) route {
	c.follow(st)
	all := familySpan(store.Expiries, st.Desc)
	if bytes.Compare(st.Expiry.Next, all.End) >= 0 { // it was inherited at a split
		return route{}
	}
	first := c.cut(st.Expiry.Next)
	r := route{stretch: stretch{Span: store.Span{Start: c.sections[first].start, End: all.End}}}
	for i := first; i < len(c.sections); i++ {
		switch this := c.sections[i]; {
		case this.earliest == never || dueMs(this.earliest) > wallMs:
			r.skipped = earlier(r.skipped, this.earliest)
		case len(r.visits) == sectionsInStep:
			r.stopAt(this.start)
			return r
		case i+1 < len(c.sections):
			r.visits = append(r.visits, visit{Span: store.Span{Start: this.start, End: c.sections[i+1].start}})
		default:
			r.visits = append(r.visits, visit{Span: store.Span{Start: this.start, End: all.End}})
		}
	}
	return r
}

// keep takes the entries that stay, in order.
func (v *visit) keep(key []byte, date int64) {
	if v.sections == nil {
		v.sections = []section{{start: v.Start}}
	} else if v.count == entriesInSection {
		v.sections, v.count = append(v.sections, section{start: bytes.Clone(key)}), 0
	}
	last := &v.sections[len(v.sections)-1]
	last.earliest, v.count = earlier(last.earliest, date), v.count+1
}

// learn replaces what the calendar knew of a span that has been read.
func (c *Calendar) learn(v visit, end []byte) {
	c.ahead = true
	from, to := c.cut(v.Start), len(c.sections)
	if bytes.Compare(v.End, end) < 0 {
		to = c.cut(v.End)
	}
	if v.sections == nil {
		v.sections = []section{{start: v.Start}}
	}
	c.sections = slices.Replace(c.sections, from, to, v.sections...)
	// A short section joins the one before it, or a table whose keys come and go would leave ever more of them.
	if last := from + len(v.sections) - 1; last > 0 && v.count < entriesInSection/4 {
		c.sections[last-1].earliest = earlier(c.sections[last-1].earliest, c.sections[last].earliest)
		c.sections = slices.Delete(c.sections, last, last+1)
	}
}
