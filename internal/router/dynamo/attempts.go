package dynamo

import (
	"bytes"
	"strconv"
	"time"

	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
)

// An attempt is what a call tells of earlier ones under its request ID.
type attempt int

const (
	onlyAttempt  attempt = iota // it has no ID
	firstAttempt                // its SDK has made none, but a load balancer may have sent this one before
	laterAttempt                // there was one
	anyAttempt                  // it doesn't tell
)

const sdkCountHeader = "amz-sdk-request"

// sdkCount reads a header such as "amz-sdk-request: attempt=2; max=3". An SDK counts only the attempts that it has made itself.
// The count is zero if it makes no sense.
func sdkCount(header *httpd.Header) (count uint32, given bool) {
	for field := range bytes.SplitSeq(header.Get(sdkCountHeader), []byte(";")) {
		if number, ok := bytes.CutPrefix(bytes.TrimSpace(field), []byte("attempt=")); ok && (!given || count == 1) {
			n, _ := strconv.ParseUint(string(number), 10, 32)
			count, given = uint32(min(n, wire.CountMayRestart-1)), true
		}
	}
	return count, given
}

func attemptOf(header *httpd.Header) attempt {
	switch count, counted := sdkCount(header); {
	case counted && count != 1:
		return laterAttempt
	case len(header.Get(ownIDHeader)) > 0:
		return anyAttempt
	case len(header.Get(sdkIDHeader)) == 0:
		return onlyAttempt
	case counted:
		return firstAttempt
	}
	return anyAttempt
}

// mayRepeat reports whether the client of a write may have made an earlier attempt. Whoever sets its own ID doesn't tell.
func mayRepeat(c *call) bool {
	attempt := attemptOf(&c.http.Header)
	return attempt == laterAttempt || attempt == anyAttempt
}

// placeAttempt gives a write its date and count. Under an application's own ID an SDK's count begins again with each call, and so tells nothing.
func placeAttempt(c *call, write *wire.Request) *wire.Request {
	if write.SignedMs = c.signedMs; len(c.http.Header.Get(ownIDHeader)) == 0 {
		write.Attempt, _ = sdkCount(&c.http.Header)
	}
	return write
}

func tellAge(c *call, write *wire.Request) {
	inHand := time.Since(c.start)
	write.QueuedMs, write.UnreadMs = uint32(inHand.Milliseconds()), uint32(c.http.Unread(inHand).Milliseconds())
}

// sendFor sends one of a call's requests. A write takes along what is needed to stop it if its client gives up on it and retries.
func sendFor(c *call, t *table, req *wire.Request, answer func(*wire.Reply)) {
	if req.Kind == wire.Request_WRITE {
		tellAge(c, placeAttempt(c, req))
	}
	t.Send(req, c.deadline(), c.clientGone, answer)
}

// refuseUnlessSeen ends a call for one item with c.shed, which is a refusal over a limit. If it is a write
// that may be a retry, it first asks the leader about its ID, having decoded only the key.
func refuseUnlessSeen(c *call, keyParam string) error {
	if !c.shed.write || !mayRepeat(c) {
		return &c.shed
	}
	key := c.params.PrimaryKey(keyParam, c.table.schema)
	id, err := c.requestID()
	if key == nil || err != nil { // no attempt can have been valid
		return &c.shed
	}
	c.leaveLane()
	c.mayWait = false
	inquiry := &wire.Request{Kind: wire.Request_INQUIRY, Hash: c.table.hash(key), Key: key, RequestId: id}
	c.table.Send(placeAttempt(c, inquiry), c.deadline(), nil, func(reply *wire.Reply) {
		c.resume(func(c *call) error {
			if c.seen = reply.Status == wire.Reply_DONE; c.seen {
				return errMustWait // and so it begins again
			} else if reply.Refusal.OverALimit() {
				return &c.shed
			}
			return c.undone(&c.table, reply, false)
		})
	})
	return errSent
}

// refuseWriteUnlessSeen is the same for an entry of a batch.
func refuseWriteUnlessSeen(c *call, t *table, write *wire.Request, refusal *wire.Reply, answer func(*wire.Reply)) {
	if !write.MayRepeat {
		answer(refusal)
		return
	}
	t.Send(wire.InquiryAbout(placeAttempt(c, write)), c.deadline(), nil, func(reply *wire.Reply) {
		if write.Retry = reply.Status == wire.Reply_DONE; write.Retry {
			sendFor(c, t, write, answer)
		} else if reply.Refusal.OverALimit() {
			answer(refusal)
		} else {
			answer(reply)
		}
	})
}
