package wire

// TellLosses adds them only if they could stop a trial of wider windows, since a link that loses packets has no bytes to spare.
func (b *RequestBatch) TellLosses(packets int) {
	if b.HoldsBack {
		b.LostPackets = uint32(packets)
	}
}
