package partition

import (
	"heatsink/internal/rpc/wire"
)

// latestOther returns the latest date of a write that isn't marked as fast, and never zero. Release 0.2 marked none, and kept no such date.
func latestOther(volume *wire.Dedup_Volume) int64 {
	if n := len(volume.Signed); volume.LatestOtherMs == 0 && n > 0 {
		return volume.Signed[n-1].LastMs
	}
	return max(volume.LatestOtherMs, 1)
}
