package wire

import "time"

// Total returns the time that has been accounted for.
func (t *Timing) Total() time.Duration {
	return time.Duration(t.Network + t.Queue + t.Tokens + t.Disk + t.Log + t.Execute)
}
