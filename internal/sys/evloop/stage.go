package evloop

// A Stage is the next short piece of work on one thing, such as a request. It returns the one after, or nil.
//
// A loop takes all that it has in hand through one stage before any goes on to the next. Every request writes to the same few locks,
// queues and counters, and fetching one of those from another core can take as long as a system call. In stages, a core fetches each once in a round.
// See journal/the-routers-path.md.
type Stage interface{ Do() Stage }

// Finish does the stages, and all that follow them. It overwrites the list.
func Finish(stages []Stage) {
	for len(stages) > 0 {
		following := stages[:0]
		for _, s := range stages {
			if next := s.Do(); next != nil {
				following = append(following, next)
			}
		}
		stages = following
	}
}
