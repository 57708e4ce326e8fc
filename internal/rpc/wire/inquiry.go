package wire

import (
	"encoding/binary"
	"iter"
	"time"
)

// The body of an INQUIRY is a list of writes, each as its hash and its WriteName. The body of its reply has one Finding for each.
const inquiredBytes = 8 + 16

// InquiryWait is the longest that a router keeps a question for the sake of a ReplyBatch's InquiryGapNs. It keeps a longer gap by asking about fewer writes.
const InquiryWait = 20 * time.Millisecond

// A Finding is what a node knows of one write in an INQUIRY.
type Finding = byte

const (
	Unseen     Finding = iota // it has no result, and is neither in the log nor about to be
	Seen                      // it has a result, or may soon
	AskAgain                  // the node leads its hash, but can't prove that just now
	NotLed                    // see the reply's routes
	Unrecorded                // it has no result, but the disks are too slow or too full to record that
)

// InquiryAbout returns what a router is given in place of a write that is about to be refused.
func InquiryAbout(write *Request) *Request {
	return &Request{
		Kind: Request_INQUIRY, Hash: write.Hash, Key: write.Key, RequestId: write.RequestId, SignedMs: write.SignedMs, Attempt: write.Attempt, SdkTry: write.SdkTry,
		LastAttempt: write.LastAttempt, Client: write.Client,
	}
}

// AppendInquired adds a write to the body of an INQUIRY.
func AppendInquired(body []byte, write *Request) []byte {
	name := WriteName(write.Key, write.RequestId)
	return append(binary.BigEndian.AppendUint64(body, write.Hash), name[:]...)
}

// Inquired yields the hash and the name of each write in the body of an INQUIRY.
func Inquired(body []byte) iter.Seq2[uint64, [16]byte] {
	return func(yield func(uint64, [16]byte) bool) {
		for rest := body; len(rest) >= inquiredBytes && yield(binary.BigEndian.Uint64(rest), [16]byte(rest[8:])); {
			rest = rest[inquiredBytes:]
		}
	}
}

// A Throttle says which attempt of a write is to be throttled, and what it is told.
type Throttle struct {
	Attempt Attempt
	Try     SDKTry // zero under an SDK's ID, where it would only repeat the count
	Grounds Refusal
	Least   uint32 // see Reply
}

// InquiredThrottle returns that of an INQUIRY's ith write.
func (r *Request) InquiredThrottle(i int) Throttle {
	t := Throttle{Attempt: Attempt(atOrZero(r.Attempts, i)), Grounds: atOrZero(r.Grounds, i), Least: atOrZero(r.Leasts, i)}
	if !t.Attempt.CountDecides() {
		t.Try = SDKTry(atOrZero(r.SdkTries, i))
	}
	return t
}

func atOrZero[T any](list []T, i int) (element T) {
	if i < len(list) {
		element = list[i]
	}
	return element
}

// OverALimit reports whether clients are told of the refusal as throttling.
func (r Refusal) OverALimit() bool {
	return r == Refusal_HOT_KEY || r == Refusal_PARTITION_CEILING || r == Refusal_TABLE_BUDGET
}

// OnlyPays reports whether a request reads nothing, and pays for what has been read.
func (r *Request) OnlyPays() bool {
	return r.PageStep == PageStep_PAYMENT || r.PageStep == PageStep_INSTALMENT
}

// TimedOut is the TimeoutMs of a request whose time has run out. Zero would mean that it has no limit.
const TimedOut = 1
