package wire

import "bytes"

// IDs are a write's request ID and its second ID, either of which may be empty.
//
// A transaction that comes with both a token and the application's own header has two. Either may be the one that its
// retries repeat: an SDK makes up a token for each call, and a hook may make up the header. So its result is recorded
// under both, and whatever is known of either counts. See journal/bug-d121-a-transactions-own-id.md.
type IDs [2][]byte

// IDs returns those of a write or a probe.
func (r *Request) IDs() IDs { return IDs{r.RequestId, r.SecondId} }

// IDs returns those that the command records.
func (c *WriteCommand) IDs() IDs { return IDs{c.RequestId, c.SecondId} }

// All yields those that aren't empty.
func (ids IDs) All(yield func([]byte) bool) {
	for _, id := range ids {
		if len(id) > 0 && !yield(id) {
			return
		}
	}
}

// Meet reports whether two writes to an item are attempts of one.
func (ids IDs) Meet(others IDs) bool {
	for id := range ids.All {
		if bytes.Equal(id, others[0]) || bytes.Equal(id, others[1]) {
			return true
		}
	}
	return false
}
