package admission

import "time"

// Rest takes an admitted ticket out of the work in flight, while it waits for something that other keys needn't wait for, such
// as a lock. It reports whether it did, and if so Resume must come before any other use of the ticket.
func Rest(now time.Duration, t *Table, tk *Ticket) bool {
	if t == nil || !tk.inFlight {
		return false
	}
	tk.rested = true
	if tk.fly(-1); t.live != nil && t.live.waiting.crowded {
		t.retry(now)
	}
	return true
}

// Resume undoes Rest.
func Resume(tk *Ticket) { tk.fly(+1) }

// Undo gives the budget back what a finished ticket used, since that has come to nothing. As after a replay, the ceiling and the key's heat stay charged.
func Undo(now time.Duration, t *Table, tk *Ticket, used uint32) {
	if t != nil && t.live != nil && tk.step.paysBudget() {
		t.live.accounts[tk.kind].Refund(now, tk.receipt, tk.cost(used))
		t.retry(now)
	}
}
