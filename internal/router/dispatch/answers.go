package dispatch

import (
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
)

// An answer is the end of a request, which has yet to be given to its sender. As a rule that writes a response, which takes 10 µs or more.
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
	loops        *evloop.Loops
	light, heavy answerQueue
}

func (a *answerer) start(loops *evloop.Loops) {
	// Light ones get as long as a round takes to read, so that they don't pile up.
	a.light.turn, a.heavy.turn = 400*time.Microsecond, 30*time.Microsecond
	if a.loops = loops; loops != evloop.None {
		loops.Add(&a.light)
		loops.Add(patient{&a.heavy})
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
		to.add(answers[:alike]...)
		answers = answers[alike:]
	}
	a.loops.Notify()
	return true
}

func (a *answerer) queueOf(of answer) *answerQueue {
	if of.reply.Status == wire.Reply_DONE && of.reply.GatherNs == 0 {
		return &a.light
	}
	return &a.heavy
}

// An answerQueue is an evloop.Backlog. It needs no bound of its own, since each answer has a client that waits for it.
type answerQueue struct {
	fifo[answer]
	turn time.Duration // for how long a loop works on it in a round
}

func (q *answerQueue) Work() {
	var room [4]answer
	for began := time.Now(); q.Len() > 0 && time.Since(began) < q.turn; {
		give(q.take(room[:]))
	}
}

// A patient queue starts more loops only once it is long.
type patient struct{ *answerQueue }

func (p patient) Len() int { return evloop.Patient(p.answerQueue.Len()) }
