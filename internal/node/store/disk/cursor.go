package disk

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// A cursor walks a span of the tree, and of the layers over it, as they were at one moment.
type cursor struct {
	engine  *Engine
	span    store.Span
	reverse bool

	layers []layer   // the newest first
	heads  []*change // the next row of each, or nil
	tree   *pebble.Iterator
	more   bool // the tree is at a key

	key   []byte  // nil before the first
	found *change // nil if the tree has the key's value
}

// next moves to the first key, or the next, and reports whether there is one.
func (c *cursor) next() bool {
	if c.key == nil {
		c.begin()
	} else {
		c.pass()
	}
	for {
		depth := c.choose()
		if c.key == nil {
			return false
		}
		cleared, hidden := c.clearedAbove(depth)
		switch {
		case !hidden && (c.found == nil || !c.found.deleted):
			return true
		case c.found != nil:
			c.pass()
		case c.reverse: // a whole table may lie under the span
			c.moved(c.tree.SeekLT(cleared.Start))
		default:
			c.moved(c.tree.SeekGE(cleared.End))
		}
	}
}

func (c *cursor) begin() {
	for _, l := range c.layers {
		c.heads = append(c.heads, l.next(c.span, c.reverse, nil))
	}
	if c.reverse {
		c.moved(c.tree.Last())
	} else {
		c.moved(c.tree.First())
	}
}

func (c *cursor) moved(more bool) {
	if c.more = more; !more {
		c.engine.check(c.tree.Error()) // or the layers' rows would follow a gap
	}
}

// choose finds the next key, and returns how many layers lie above the newest write of it.
func (c *cursor) choose() (depth int) {
	c.key, c.found, depth = nil, nil, len(c.layers)
	if c.more {
		c.key = c.tree.Key()
	}
	for i, head := range slices.Backward(c.heads) {
		if head == nil {
			continue
		}
		if order := bytes.Compare(head.key, c.key); c.key == nil || order == 0 || order > 0 == c.reverse {
			c.key, c.found, depth = head.key, head, i
		}
	}
	return depth
}

func (c *cursor) clearedAbove(depth int) (span store.Span, cleared bool) {
	for i := 0; i < depth && !cleared; i++ {
		span, cleared = c.layers[i].clearedAround(c.key)
	}
	return span, cleared
}

// pass leaves the present key behind.
func (c *cursor) pass() {
	for i, head := range c.heads {
		if head != nil && bytes.Equal(head.key, c.key) {
			c.heads[i] = c.layers[i].next(c.span, c.reverse, head)
		}
	}
	switch {
	case c.found != nil && (!c.more || !bytes.Equal(c.tree.Key(), c.key)):
	case c.reverse:
		c.moved(c.tree.Prev())
	default:
		c.moved(c.tree.Next())
	}
}

// value is valid until the next move. A large one is in a blob file, and may cost a read of its own.
func (c *cursor) value() []byte {
	if c.found != nil {
		return c.found.value
	}
	return reader{engine: c.engine}.value(c.tree)
}

func (c *cursor) close() { c.engine.check(c.tree.Close()) }
