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

// Older releases of the SDK for PHP have these in place of sdkIDHeader and sdkCountHeader. The second is like "1/200", and counts from 0.
const phpIDHeader, phpCountHeader = "aws-sdk-invocation-id", "aws-sdk-retry"

// sdkID returns the ID that an SDK gave the call, if any.
func sdkID(header *httpd.Header) []byte {
	if id := header.Get(sdkIDHeader); len(id) > 0 {
		return id
	}
	return header.Get(phpIDHeader)
}

// sdkCount reads a header such as "amz-sdk-request: attempt=2; max=3". An SDK counts only the attempts that it has made itself.
// The count is zero if it makes no sense.
func sdkCount(header *httpd.Header) (count uint32, given bool) {
	for field := range bytes.SplitSeq(header.Get(sdkCountHeader), []byte(";")) {
		if number, ok := bytes.CutPrefix(bytes.TrimSpace(field), []byte("attempt=")); ok && (!given || count == 1) {
			n, _ := strconv.ParseUint(string(number), 10, 32)
			count, given = uint32(min(n, wire.CountMayRestart-1)), true
		}
	}
	if given || len(header.Get(sdkIDHeader)) > 0 {
		return count, given
	}
	retries, _, _ := bytes.Cut(header.Get(phpCountHeader), []byte("/"))
	if len(retries) == 0 {
		return 0, false
	}
	n, err := strconv.ParseUint(string(retries), 10, 32)
	if err != nil {
		return 0, true
	}
	return uint32(min(n+1, wire.CountMayRestart-1)), true
}

// isLastAttempt reports whether the SDK says that it will make no other. One that has run out of its quota of retries doesn't say so.
func isLastAttempt(header *httpd.Header, count uint32) bool {
	for field := range bytes.SplitSeq(header.Get(sdkCountHeader), []byte(";")) {
		if number, ok := bytes.CutPrefix(bytes.TrimSpace(field), []byte("max=")); ok {
			most, err := strconv.ParseUint(string(number), 10, 32)
			return err == nil && uint64(count) >= most
		}
	}
	return false
}

func attemptOf(header *httpd.Header) attempt {
	switch count, counted := sdkCount(header); {
	case counted && count != 1:
		return laterAttempt
	case len(header.Get(ownIDHeader)) > 0:
		return anyAttempt
	case len(sdkID(header)) == 0:
		return onlyAttempt
	case counted:
		return firstAttempt
	}
	return anyAttempt
}

// attempt can't go by an SDK's count if there is a token: an application that sends its own again does so in a new call, which counts from 1.
func (c *call) attempt() attempt {
	if c.hasToken {
		return anyAttempt
	}
	return attemptOf(&c.http.Header)
}

// placeAttempt gives a write its date and count. Under an application's own ID an SDK's count begins again with each call, and so orders only that call's attempts.
func placeAttempt(c *call, write *wire.Request) *wire.Request {
	count, _ := sdkCount(&c.http.Header)
	write.SignedMs, write.SdkTry = c.signedMs, uint32(wire.NewSDKTry(sdkID(&c.http.Header), byte(count)))
	write.LastAttempt = isLastAttempt(&c.http.Header, count)
	if len(c.http.Header.Get(ownIDHeader)) == 0 {
		write.Attempt = count
	}
	return write
}

func tellAge(c *call, write *wire.Request) {
	inHand := time.Since(c.start)
	write.QueuedMs, write.UnreadMs = uint32(inHand.Milliseconds()), uint32(c.http.Unread(inHand).Milliseconds())
}

// sendFor sends one of a call's requests. A write takes along what is needed to stop it if its client gives up on it and retries.
func sendFor(c *call, t *table, req *wire.Request, answer func(*wire.Reply)) {
	if c.slowClock {
		c.server.slowClocks.note(c.start, t.id)
	}
	if req.Kind == wire.Request_WRITE {
		tellAge(c, placeAttempt(c, req))
		req.SlowClocks = c.server.slowClocks.seen(c.start, t.id)
	}
	t.Send(req, c.deadline(), c.clientGone, answer)
}
