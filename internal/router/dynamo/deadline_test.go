package dynamo

import (
	"testing"
	"time"
)

func TestTimeInTheSocketCountsTowardTheFiveSeconds(t *testing.T) {
	for unread := time.Duration(0); unread < itemTimeout; unread += 100 * time.Millisecond {
		if left := timeoutAfter(unread); unread+left >= 5*time.Second || left < leastTimeout || unread+left < itemTimeout {
			t.Errorf("after %v in its socket, a request has %v", unread, left)
		}
	}
}
