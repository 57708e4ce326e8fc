package disk

import "sync"

const (
	// A run's first request is for this much. Each later one is for twice the last, up to the most.
	firstAhead, mostAhead = 64 << 10, 256 << 10
	// A read may skip this much and still belong to a run: values that are dead, or were in the cache.
	runGap = 16 << 10
)

// A readAhead finds the runs among one blob file's reads. A scan takes turns among many such files and reads each in order,
// but Pebble follows only five at a time, so it would wait for the disk once for every value.
//
// A run is often short, since it is one partition's share of one flush. So it is recognized at its second read.
type readAhead struct {
	mu     sync.Mutex
	runs   [8]run // as many as there are snapshots being sent
	oldest int
}

type run struct {
	end    int64 // of its last read
	asked  int64 // the end of what has been asked for
	window int64 // the size of that request
}

// after takes a read, and returns what to ask the system for, if anything.
func (a *readAhead) after(start, end int64) (from, length int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.runs {
		r := &a.runs[i]
		if r.end == 0 || start < r.end || start > max(r.end+runGap, r.asked) {
			continue
		}
		r.end = end
		if r.asked-end > r.window/4 {
			return 0, 0
		}
		from, r.window = max(end, r.asked), min(max(2*r.window, firstAhead), mostAhead)
		r.asked = from + r.window
		return from, r.window
	}
	a.runs[a.oldest], a.oldest = run{end: end}, (a.oldest+1)%len(a.runs)
	return 0, 0
}
