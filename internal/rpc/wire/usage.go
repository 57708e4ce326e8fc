package wire

import "time"

const (
	// UsageSlotSpan is how long a UsageSlot lasts, and so the time over which a peak is the mean. In a shorter one,
	// each router would report the same tables more often: in this one 200 routers make at most 600,000 entries a second.
	UsageSlotSpan = 10 * time.Second
	// MaxUsageRows is the longest UsagePage.
	MaxUsageRows = 10_000
)

// Bit returns the kind's bit in a set of gaps.
func (k UsageGap_Kind) Bit() uint32 { return 1 << k }
