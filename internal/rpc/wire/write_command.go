package wire

// Items yields the command's part for each item that it writes. They all have its fence.
func (c *WriteCommand) Items(yield func(*WriteCommand) bool) {
	if !yield(c) {
		return
	}
	for _, other := range c.OtherItems {
		if !yield(other) {
			return
		}
	}
}

// Within reports whether the partition holds all the command's items.
func (c *WriteCommand) Within(d *Descriptor) bool {
	for it := range c.Items {
		if !d.Range().Contains(it.Hash) {
			return false
		}
	}
	return true
}
