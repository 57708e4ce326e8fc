package dynamo

import (
	"math"
	"testing"
	"time"

	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/wire"
)

// A oneReply is a table whose only partition always gives the same answer.
type oneReply struct {
	Table
	body []byte
}

func (o oneReply) Send(_ *wire.Request, _ time.Time, _ func() bool, answer func(*wire.Reply)) {
	answer(&wire.Reply{Status: wire.Reply_DONE, Body: o.body})
}

// D1207.
func TestARouterThatHasMissedASettingOfTheClockDatesNoRecord(t *testing.T) {
	row := &wire.HistoryRow{TimestampUs: 5, Records: 1, Patches: []byte{0}}
	body, _ := (&wire.HistoryResult{LastHash: math.MaxUint64, ClockUs: 9, Rows: []*wire.HistoryRow{row}, ClockSetting: 1}).MarshalVT()
	f := newFakeCluster()
	poll := func() (stream.Page, error) {
		return runPoll(f, oneReply{body: body}, stream.NewPoll(stream.Iterator{Shard: stream.Shard{Count: 1}}, 10, []uint64{0}), time.Time{}, seeker{})
	}
	if page, err := poll(); err == nil {
		t.Errorf("before it has heard, it answers %v", page)
	}
	f.dates = &wire.ClockRecord{Settings: []*wire.ClockSetting{{Number: 1}}}
	if page, err := poll(); err != nil || len(page.Records) != 1 {
		t.Errorf("once it has heard, it answers %v: %v", page, err)
	}
}
