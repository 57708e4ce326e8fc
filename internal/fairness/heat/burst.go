package heat

import "time"

// Stampedes reports whether the key's present burst is already a long one, and has asked for over so many units.
func (k *Key) Stampedes(now time.Duration, units float64) bool {
	v := &k.visits
	return now-v.seen < burstGap && v.run > burstRequests/2 && float64(v.run)*float64(max(1, k.Price[Read], k.Price[Write])) > max(units, 1.5*burstRequests)
}
