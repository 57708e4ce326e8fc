// Package invariant states what must always be true of a state machine, so that the simulation finds the event that breaks it.
package invariant

// Hold panics unless the invariant holds. It does so in production too: a process that stops costs time, and one that goes on could give a wrong answer.
func Hold(holds bool, invariant string) {
	if !holds {
		panic("broken invariant: " + invariant)
	}
}
