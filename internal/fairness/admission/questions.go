package admission

import (
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const (
	// maxQuestions is how many asks and calls, of all tables together, may be on their way to one node.
	maxQuestions = 16
	// One that is never answered counts for this long. Any tokens that it brought would have expired by then.
	questionLife = time.Second
)

// questions bound what a gate sends to one node, and so also what that sends back.
//
// Each table waits for its own answers, but a node has hundreds of tables, and a late network leaves them all short of
// tokens at once. A question that finds no room is as good as lost, and is repeated as a lost one is.
type questions struct {
	sent     [maxQuestions]time.Duration // a ring of the latest
	next     int
	answered time.Duration // when the latest to have been answered was sent. Those before it have arrived too
}

func isQuestion(m *wire.AdmissionMessage) bool {
	switch m.Kind {
	case wire.AdmissionMessage_ASK, wire.AdmissionMessage_CALL, wire.AdmissionMessage_SURVEY, wire.AdmissionMessage_DRAW:
		return true
	}
	return false
}

// admit reports whether there is room for another, and if so takes it. Pool messages pass others
// in a queue, so their answers may come sooner than a late network can bear. A place is then kept for the whole delay.
func (q *questions) admit(now, delay time.Duration) bool {
	if oldest := q.sent[q.next]; oldest > q.answered && now-oldest < questionLife || now-oldest < delay {
		return false
	}
	q.sent[q.next], q.next = now, (q.next+1)%maxQuestions
	return true
}

// send passes a message to the host, unless it is a question too many.
func (g *Gate) send(address string, table uint64, m *wire.AdmissionMessage) {
	if isQuestion(m) {
		if g.questions[address] == nil {
			g.questions[address] = new(questions)
		}
		if !g.questions[address].admit(time.Duration(m.StampNs), liveness.Delay(g.host.Lateness())) {
			return
		}
	}
	g.host.Send(address, table, m)
}

// lackPool takes a message for a pool that isn't kept here. An ask is answered all the same, or it would hold its place among its
// sender's questions, and a few tables without a keeper would shut out all the others. A network that is being paced is spared that.
func (g *Gate) lackPool(from string, table uint64, m *wire.AdmissionMessage) {
	if m.Kind == wire.AdmissionMessage_ASK && from != g.cfg.Address && g.host.Lateness() <= liveness.PaceFrom {
		g.host.Send(from, table, &wire.AdmissionMessage{Kind: wire.AdmissionMessage_NO_POOL, Boot: m.Boot, StampNs: m.StampNs})
	}
}

// hear takes any message from another node.
func (g *Gate) hear(from string, m *wire.AdmissionMessage) {
	if q := g.questions[from]; q != nil && !isQuestion(m) && m.Boot == g.cfg.Boot {
		q.answered = max(q.answered, time.Duration(m.StampNs))
	}
}
