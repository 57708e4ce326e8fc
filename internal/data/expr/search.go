package expr

import "bytes"

// shortPart is the longest part for which bytes.Contains is sure to take one pass. For a longer one it ends in Rabin-Karp
// with a fixed hash, and a part can be chosen that seems to match everywhere, and is compared in full each time.
const shortPart = 32

// contains is bytes.Contains, in a time that is linear whatever the strings. It is the search of Knuth, Morris and Pratt.
func contains(whole, part []byte) bool {
	if len(part) <= shortPart || len(part) > len(whole) {
		return bytes.Contains(whole, part)
	}
	// borders[i] is the length of the longest string that both begins and ends part[:i+1], without being all of it.
	borders := make([]int32, len(part))
	extend := func(matched int32, next byte) int32 {
		for matched > 0 && part[matched] != next {
			matched = borders[matched-1]
		}
		if part[matched] == next {
			matched++
		}
		return matched
	}
	for i := 1; i < len(part); i++ {
		borders[i] = extend(borders[i-1], part[i])
	}
	var matched int32
	for _, next := range whole {
		if matched = extend(matched, next); int(matched) == len(part) {
			return true
		}
	}
	return false
}
