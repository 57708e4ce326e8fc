package dynamo

import (
	"net/http"
	"testing"
	"time"

	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

func TestEveryKindOfAnswerHasADateAndAnIDOfItsOwn(t *testing.T) {
	d := openDoor(t)
	answers := []answer{d.call("PutItem", putAnn), d.call("GetItem", `{}`), d.call("DescribeTable", `{'TableName':'players'}`), d.call("Dance", `{}`)}
	for _, reply := range []*wire.Reply{{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY}, {Status: wire.Reply_UNKNOWN}} {
		d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return reply } })
		answers = append(answers, d.call("PutItem", putAnn))
	}
	ids := map[string]bool{"": true}
	for _, a := range answers {
		date, err := http.ParseTime(a.header.Get("Date"))
		id := a.header.Get("X-Amzn-RequestId")
		if err != nil || time.Since(date).Abs() > time.Minute || ids[id] {
			t.Errorf("%s came with %v", a.body, a.header)
		}
		ids[id] = true
	}
}

func TestTheDateMovesWithTheClockInBothDirections(t *testing.T) {
	var s stamper
	for _, unix := range []int64{1_800_000_000, 1_800_000_001, 1_700_000_000} {
		s.stamp(new(httpd.Exchange), clock.Reading{Best: time.Unix(unix, 0), Checked: true})
		if date, _ := http.ParseTime(s.last.Load().text); date.Unix() != unix {
			t.Errorf("at %d the date is %v", unix, date)
		}
	}
}
