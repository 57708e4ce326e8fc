package dispatch

import (
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
)

// An answer is the end of a request, which has yet to be given to its sender. As a rule that makes a response, which takes some microseconds.
type answer struct {
	to    func(*wire.Reply)
	reply *wire.Reply
}

func give(answers []answer) {
	for _, a := range answers {
		a.to(a.reply)
	}
}

// An answerer has the event loops give answers. One batch from a node may hold hundreds, so they are
// shared among the loops, which go on reading meanwhile. Light ones don't wait behind heavy ones, which are a storm's refusals and a crowd's answers.
type answerer struct {
	loops *evloop.Loops
	light lightAnswers
	heavy heavyAnswers
}

func (a *answerer) start(loops *evloop.Loops) {
	if a.loops = loops; loops != evloop.None {
		loops.Add(&a.light)
		loops.AddLast(&a.heavy)
	}
}

// take reports false if there are no loops, and the caller must give the answers.
func (a *answerer) take(answers []answer) bool {
	if a.loops == evloop.None || len(answers) == 0 {
		return len(answers) == 0
	}
	for len(answers) > 0 {
		to, alike := a.queueOf(answers[0]), 1
		for alike < len(answers) && a.queueOf(answers[alike]) == to {
			alike++
		}
		to.Add(answers[:alike]...)
		answers = answers[alike:]
	}
	a.loops.Notify()
	return true
}

func (a *answerer) queueOf(of answer) *evloop.Line[answer] {
	if of.reply.Status == wire.Reply_DONE && of.reply.GatherNs == 0 {
		return &a.light.Line
	}
	return &a.heavy.Line
}

// These are backlogs. They need no bound of their own, since each answer has a client that waits for it.
type (
	lightAnswers struct{ evloop.Line[answer] }
	heavyAnswers struct{ evloop.Line[answer] }
)

// Work gives as many as a round can read, so that they don't pile up. Their responses are written afterwards, as a stage of its own.
func (q *lightAnswers) Work() {
	var room [evloop.EventsPerRound]answer
	give(q.Take(room[:]))
}

// Work gives a few, since each may write its response at once.
func (q *heavyAnswers) Work() {
	const turn = 30 * time.Microsecond
	var room [4]answer
	for began := time.Now(); q.Line.Len() > 0 && time.Since(began) < turn; {
		give(q.Take(room[:]))
	}
}

// Len starts more loops only once the line is long.
func (q *heavyAnswers) Len() int { return evloop.Patient(q.Line.Len()) }
