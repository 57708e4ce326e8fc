package dynamo

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"sync/atomic"

	"heatsink/internal/router/httpd"
	"heatsink/internal/sys/clock"
)

// A stamper adds the headers that tell one response from another.
type stamper struct{ last atomic.Pointer[httpDate] }

// An httpDate is kept for its second, so that a refusal allocates nothing.
type httpDate struct {
	unix int64
	text string
}

// stamp dates every response, since an SDK sets its clock by each: the one for Go forgets its correction at any that has no Date.
// A router that has yet to hear the cluster's time gives none, as its own might put a right clock wrong.
func (s *stamper) stamp(x *httpd.Exchange, now clock.Reading) {
	if now.Checked {
		date := s.last.Load()
		if date == nil || date.unix != now.Best.Unix() {
			date = &httpDate{now.Best.Unix(), now.Best.UTC().Format(http.TimeFormat)}
			s.last.Store(date)
		}
		httpd.AddField(x, "Date", date.text)
	}
	// Programs log this, and with boto3 they get a KeyError if it is missing.
	var id [8]byte
	var digits [16]byte
	binary.BigEndian.PutUint64(id[:], rand.Uint64())
	httpd.AddField(x, "X-Amzn-RequestId", hex.AppendEncode(digits[:0], id[:]))
}
