package wire

import "github.com/cespare/xxhash/v2"

// Fingerprint tells a dispute from any other over the same item.
func (d *Dispute) Fingerprint() uint64 {
	data, _ := d.MarshalVT() // generated code, which can't fail
	return xxhash.Sum64(data)
}
