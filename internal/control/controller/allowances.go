package controller

import (
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

const (
	// allowanceRate is how many bytes of records an access key may have written in a second.
	// A small table takes about 1 KB, so this is several times what creating 800 a second needs.
	allowanceRate = 4 << 20
	// allowanceBurst holds the records of about 100,000 partitions.
	allowanceBurst = 16 << 20
)

// allowances bound the bytes that each access key makes the catalog write. A small call can rewrite a large record.
//
// What a change writes is known only once it has been made, so a key may overdraw by one change, and is then
// refused until it has paid that off. A new controller starts every key afresh.
type allowances struct {
	fullAt map[string]time.Duration // when the key will have its whole burst again; absent if it has
	out    *outbox
}

func timeToEarn(bytes int) time.Duration { return time.Duration(bytes) * time.Second / allowanceRate }

// spend makes a change for an access key, and charges it for the records that this writes. No key means no charge.
func (a *allowances) spend(now time.Duration, by string, change func() error) error {
	if by == "" {
		return change()
	}
	if a.fullAt[by]-now >= timeToEarn(allowanceBurst) {
		return status.Errorf(codes.ResourceExhausted, "this access key is changing tables too fast: it may write %d MiB of their descriptions a second. This attempt had no effect"+wire.AdviceToWait+", and try again", allowanceRate>>20)
	}
	var err error
	a.charge(now, by, func() { err = change() })
	return err
}

func (a *allowances) charge(now time.Duration, by string, write func()) {
	a.fullAt[by] = max(a.fullAt[by], now) + timeToEarn(a.out.weigh(write))
}

func (a *allowances) review(now time.Duration) {
	maps.DeleteFunc(a.fullAt, func(_ string, fullAt time.Duration) bool { return fullAt <= now })
}
