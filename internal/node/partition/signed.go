package partition

import "heatsink/internal/rpc/wire"

// checkSigned bars a write without a record if it might once have had one.
func (b Basis) checkSigned(signedMs int64) error {
	if wire.BarsDate(b.forgottenSigned, signedMs, b.wallMs) {
		return errStale
	}
	return nil
}
