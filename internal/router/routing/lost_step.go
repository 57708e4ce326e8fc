package routing

import "heatsink/internal/rpc/wire"

// mayRecord reports whether a try of the step that has had no answer could put an outcome on record.
// A PREPARE can leave only a lock, which comes to nothing unless its attempt is decided. Planned handovers lose such tries too.
func mayRecord(step *wire.Step) bool { return step.Is(wire.Step_DECIDE) || step.Is(wire.Step_REVIEW) }
