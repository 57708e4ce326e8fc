package routing

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// Such a record lacks the other items' reasons, so no cancellation that is worded from it could be the first answer.
func TestARetryThatMeetsAFailureRecordedAtLevel3IsUnknown(t *testing.T) {
	for _, atTheAnchor := range []bool{false, true} {
		s := beginStepStory(t)
		if atTheAnchor {
			s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_OK))
			s.reply(wire.Step_DECIDE, stepEnded(wire.StepResult_FAILED))
		} else {
			s.reply(wire.Step_PREPARE, stepEnded(wire.StepResult_FAILED))
		}
		if s.run(time.Second, func() {}); s.answer.GetStatus() != wire.Reply_UNKNOWN {
			t.Errorf("at the anchor: %t. The answer is %v", atTheAnchor, s.answer)
		}
	}
}
