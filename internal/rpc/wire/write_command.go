package wire

// Items yields the command's part for each item that it writes. They all have its hash and its fence.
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
