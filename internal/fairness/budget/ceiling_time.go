package budget

import "time"

// CeilingTime returns about how long a ceiling needs from one request of this price to the next.
// What the bucket can't hold counts twice: it is first repaid, and must then overflow.
func CeilingTime(ceiling uint64, units uint32) time.Duration {
	worth := time.Duration(units) * time.Second / time.Duration(max(ceiling, 1))
	return worth + max(0, worth-ceilingDepth)
}
