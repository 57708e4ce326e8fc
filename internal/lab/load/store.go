package load

import (
	"time"

	"heatsink/internal/cli/client"
)

// A Target says where a store is, and how to be let in.
type Target struct {
	// If there are Spares, a request that a router fails to take goes to another, and to a spare once no endpoint is left.
	Spares []string
	// Readyz are the --metrics addresses of the Endpoints and then the Spares, or of the first few. One that isn't ready is passed over too.
	Readyz []string

	Endpoints            []string
	AccessKey, SecretKey string
}

// A Driver makes a new set of connections to a store. It is all that has to be written to test another one.
type Driver func(Target) (Store, error)

// A Store is a set of connections.
type Store interface {
	// Caller returns a function for one goroutine to make its attempts with.
	Caller() Caller
	Close()
}

// A Caller makes one attempt, with no retries. Only a rejection, a wrong answer or the lack of one comes with an error.
type Caller func(*Request) (Answer, error)

// A Request is one attempt. All its text is plain ASCII that needs no quoting.
type Request struct {
	Kind           Kind
	Endpoint       int // counted round the target's
	Table          string
	Key, Value, ID []byte
	SDKAttempt     int      // of a write, from 1, if the plan has SDKIDs
	Version        uint64   // of a write
	Payees         []uint32 // of a Transfer
	Sorted         bool     // as in Plan
	IndexKeys      []byte   // more attributes, as JSON, each followed by a comma
	List           int      // as in Stream
	Updates        bool     // likewise
	Timed          bool     // ask where the time goes
}

// An Answer is what came of a Request. Only its Outcome and a read's Value are required of a driver.
type Answer struct {
	Outcome    client.Outcome
	Value      []byte // nil if there is no item; the whole answer to a Join or a Top; good until the next call
	RetryAfter time.Duration
	Spent      Spent
}
