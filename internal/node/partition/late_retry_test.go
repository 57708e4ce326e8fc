package partition

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/sigv4"
)

// A client retries a write some minutes after it took effect, and gets the first result. Somebody has captured that retry,
// or the network has delayed a copy of it. Every router takes its signature for 15 minutes, and no copy may apply.
func TestACopyOfAnAnsweredRetryNeverApplies(t *testing.T) {
	if knownbug.Fails(t, "D10") {
		return
	}
	for _, after := range []time.Duration{10 * time.Minute, 20 * time.Minute} {
		t.Run(fmt.Sprint("retried after ", after), func(t *testing.T) {
			tb := newTable()
			first := increment(key).as("a").signed(tb.now())
			expect(t, tb.do(first), counted(1))
			tb.wait(after)
			retry := first.signed(tb.now())
			if got := tb.do(retry); got == counted(2) {
				return // the ID had been forgotten, as it may be, and the retry was a new write
			}
			for age := time.Minute; age < sigv4.MaxSkew; age += 30 * time.Second {
				tb.wait(30 * time.Second)
				if got := tb.do(retry); got == counted(2) {
					t.Fatalf("a copy of the retry applied, with a signature under %v old", age)
				}
			}
		})
	}
}
