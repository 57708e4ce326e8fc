package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

func TestThreeBatchesOfWritesMakeNoPlayerHot(t *testing.T) {
	if knownbug.Fails(t, "F68", `the player is hot`) {
		return
	}
	n := newLone(400, 500)
	for range 3 {
		for range 25 {
			req := write(7, 1)
			req.BatchItems = 25
			tk, _ := n.offer(req)
			n.Finish(n.now, tk, 1)
		}
		n.pass(10 * time.Millisecond)
	}
	if n.Hot(n.now, 7) {
		t.Error("the player is hot")
	}
}
