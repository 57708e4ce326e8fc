package backups

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// clockPatience outlasts two of a node's reports, which a newly elected process needs.
const clockPatience = 3 * time.Second

// secondOf returns the first date whose restore holds what was committed at a recent timestamp.
func (s *Shipper) secondOf(timestampUs uint64) int64 {
	if record := s.clock().Record; record != nil {
		return shipped.SecondOf(record.DateOf(timestampUs))
	}
	return shipped.SecondOf(timestampUs) - s.Manifest().GetSetting().GetLeadS()
}

// present returns the second that the cluster's clock shows, or until that is known, this process's.
func (s *Shipper) present() int64 {
	clock := s.clock()
	return cmp.Or(int64(clock.Record.DateOf(clock.LatestUs)/1e6), s.date()/1000)
}

// awaitClock must come before a caller's time is looked up in this cluster's past. It returns what checks that time.
// While the cluster's clock is disputed, a time may stand for either of two moments.
func (s *Shipper) awaitClock(ctx context.Context) (check func(second int64) error) {
	clock := s.clock()
	for left := clockPatience; !clock.Known && clock.DoubtedUs == 0 && left > 0 && wait.For(ctx, firstPause); left -= firstPause {
		clock = s.clock()
	}
	return func(second int64) error {
		doubted := time.UnixMicro(int64(clock.Record.DateOf(clock.DoubtedUs))).UTC()
		switch {
		case clock.DoubtedUs != 0 && second <= doubted.Unix():
		case !clock.Known:
			return status.Error(codes.Unavailable, "control has yet to hear from most nodes how their writes are dated")
		case clock.Disputed != 0:
			return status.Errorf(codes.Unavailable, wire.ClockDisputed+`%v from the one that dates writes, so a time after %s is ambiguous. `+
				`Correct them, or if they are right, run "heatsink trust-clocks"`, clock.Disputed.Abs().Round(time.Second), doubted.Format(time.RFC3339))
		}
		return nil
	}
}

// misdatedUntil says why a table will have no new restorable time for a while, if that is so.
func (s *Shipper) misdatedUntil(t *wire.ShippedTable) string {
	m := shipped.Misdated(t)
	if m == nil {
		return ""
	}
	clock := s.clock()
	if clock.LatestUs == 0 || m.ToUs <= clock.LatestUs {
		return ""
	}
	until := time.UnixMicro(int64(clock.Record.DateOf(m.ToUs))).UTC().Format(time.RFC3339)
	return fmt.Sprintf("writes are dated ahead, up to %s, since nodes' clocks were fast while they lacked the cluster's", until)
}
