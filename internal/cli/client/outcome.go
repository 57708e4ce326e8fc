package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/valyala/fasthttp"
)

// An Outcome is what became of one attempt.
type Outcome uint8

// The outcomes that a router gives, and those that only a client can see.
const (
	Unsent Outcome = iota

	Done // admitted and decided; a failed condition counts

	// Refusals: the attempt had no effect.
	HotKey
	PartitionCeiling
	TableBudget
	Unreachable
	Busy

	Unknown  // the router says that the write may have taken effect
	NoAnswer // the connection failed or timed out, so the same holds
	Conflict // a transaction was cancelled for another's sake. It had no effect, and SDKs don't retry it
	Rejected // it can never succeed
	Wrong    // an answer that the protocol doesn't allow

	// Outcomes is their number.
	Outcomes
)

// The names of refusals are those of the X-Heatsink-Refusal header.
var outcomeNames = [Outcomes]string{"unsent", "done", "hot-key", "partition-ceiling", "table-budget",
	"unreachable", "busy", "unknown", "no-answer", "conflict", "rejected", "wrong"}

func (o Outcome) String() string { return outcomeNames[o] }

// Refused reports whether the outcome is an explicit refusal.
func (o Outcome) Refused() bool { return HotKey <= o && o <= Busy }

// OverLimit reports whether the outcome is a refusal for a hot key, a ceiling or a budget.
func (o Outcome) OverLimit() bool { return HotKey <= o && o <= TableBudget }

// Retryable reports whether another attempt, under the same request ID, may do better.
func (o Outcome) Retryable() bool { return HotKey <= o && o <= NoAnswer }

// classify holds an answer to the documented outcomes: status, type and header must all agree.
func classify(resp *fasthttp.Response) Outcome {
	status := resp.StatusCode()
	is := func(want int, errorType string) bool {
		return status == want && bytes.Contains(resp.Body(), []byte(errorType))
	}
	if refusal := resp.Header.Peek("X-Heatsink-Refusal"); len(refusal) > 0 {
		for o := HotKey; o <= Busy; o++ {
			if string(refusal) == o.String() &&
				(o.OverLimit() && is(400, "ProvisionedThroughputExceededException") || !o.OverLimit() && is(503, "ServiceUnavailable")) {
				return o
			}
		}
		return Wrong
	}
	switch {
	case status == 200, is(400, "ConditionalCheckFailedException"):
		return Done
	case is(500, "InternalServerError") && string(resp.Header.Peek("X-Heatsink-Outcome")) == "unknown":
		return Unknown
	case is(400, `"Code":"TransactionConflict"`):
		return Conflict
	case is(400, "__type"):
		return Rejected
	}
	return Wrong
}

// An Error is an answer other than success.
type Error struct {
	Outcome Outcome
	Type    string // such as ResourceNotFoundException; empty if the router gave none
	Message string
}

// Retryable reports whether another attempt may do better while the table and the cluster stay as they are.
// It would not for an item that a limit could never hold, though that is a refusal too.
func (e *Error) Retryable() bool {
	return e.Outcome.Retryable() && !(e.Outcome.OverLimit() && strings.HasPrefix(e.Message, "This item is too large"))
}

func (e *Error) Error() string {
	if e.Type == "" {
		return fmt.Sprintf("%s: %s", e.Outcome, e.Message)
	}
	return e.Type + ": " + e.Message
}

// An Answer is the result of Send. It can be used again, which saves allocating.
type Answer struct {
	Outcome Outcome

	resp    fasthttp.Response
	failure error
}

// fromBalancer reports whether the answer is that of a proxy which has had none from a router.
func (a *Answer) fromBalancer() bool {
	status := a.resp.StatusCode()
	return a.Outcome == Wrong && fasthttp.StatusBadGateway <= status && status <= fasthttp.StatusGatewayTimeout && len(a.Header("x-amz-crc32")) == 0
}

// Body returns the answer's JSON, which is valid until the Answer is used again.
func (a *Answer) Body() []byte { return a.resp.Body() }

// Header returns one of the answer's headers, which is valid for as long.
func (a *Answer) Header(name string) []byte { return a.resp.Header.Peek(name) }

// Err returns nil for a success, and otherwise an *Error.
func (a *Answer) Err() error {
	if a.failure != nil {
		return &Error{Outcome: a.Outcome, Message: a.failure.Error()}
	}
	if a.Outcome == Done && a.resp.StatusCode() == 200 {
		return nil
	}
	return ErrorIn(a.Outcome, a.resp.StatusCode(), a.Body())
}

// ErrorIn reads the body of an answer that has failed.
func ErrorIn(outcome Outcome, status int, text []byte) *Error {
	var body struct {
		Type    string `json:"__type"`
		Message string
	}
	if json.Unmarshal(text, &body) != nil || body.Type == "" {
		body.Message = fmt.Sprintf("status %d: %.200s", status, text)
	}
	return &Error{outcome, body.Type[strings.LastIndexByte(body.Type, '#')+1:], body.Message}
}
