package routing

import "heatsink/internal/rpc/wire"

// mayRecord reports whether a try of a step that has had no answer could put an outcome on record, given the reply to a later try.
// Planned handovers lose tries too, and must leave no transaction unknown.
//
// A PREPARE can leave only a lock, which comes to nothing unless its attempt is decided. A void attempt decides nothing.
func mayRecord(step *wire.Step, later *wire.Reply) bool {
	return step.Is(wire.Step_DECIDE) && resultIn(later).GetStatus() != wire.StepResult_VOID
}
