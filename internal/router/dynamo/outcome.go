package dynamo

import (
	"cmp"
	"errors"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// An outcome is what became of a request. A refusal's is its wire.Refusal.
type outcome int

const (
	done     = outcome(wire.Refusal_NOT_REFUSED)
	unknown  = outcome(wire.Refusal_BUSY) + 1
	rejected = unknown + 1
	conflict = rejected + 1 // a transaction was cancelled for another's sake
)

// outcomeNames are labels of metrics, and the values of X-Heatsink-Refusal.
var outcomeNames = [...]string{
	done:                           "done",
	wire.Refusal_HOT_KEY:           "hot-key",
	wire.Refusal_PARTITION_CEILING: "partition-ceiling",
	wire.Refusal_TABLE_BUDGET:      "table-budget",
	wire.Refusal_UNREACHABLE:       "unreachable",
	wire.Refusal_BUSY:              "busy",
	unknown:                        "unknown",
	rejected:                       "rejected",
	conflict:                       "conflict",
}

// DynamoDB's error types. Clients look only at what follows the #.
const (
	ofDynamoDB = "com.amazonaws.dynamodb.v20120810#"
	ofService  = "com.amazon.coral.service#"

	kindConditionFailed     = ofDynamoDB + "ConditionalCheckFailedException"
	kindCancelled           = ofDynamoDB + "TransactionCanceledException"
	kindThroughput          = ofDynamoDB + "ProvisionedThroughputExceededException"
	kindUnavailable         = ofDynamoDB + "ServiceUnavailable"
	kindInternal            = ofDynamoDB + "InternalServerError"
	kindMismatch            = ofDynamoDB + "IdempotentParameterMismatchException"
	kindNotFound            = ofDynamoDB + "ResourceNotFoundException"
	kindInUse               = ofDynamoDB + "ResourceInUseException"
	kindCollectionFull      = ofDynamoDB + "ItemCollectionSizeLimitExceededException"
	kindLimitExceeded       = ofDynamoDB + "LimitExceededException"
	kindTrimmed             = ofDynamoDB + "TrimmedDataAccessException"
	kindValidation          = "com.amazon.coral.validate#ValidationException"
	kindSerialization       = ofService + "SerializationException"
	kindUnknownOperation    = ofService + "UnknownOperationException"
	kindTooLarge            = ofService + "RequestEntityTooLargeException"
	kindTimeout             = ofService + "RequestTimeoutException"
	kindAccessDenied        = ofService + "AccessDeniedException"
	kindMissingToken        = ofService + "MissingAuthenticationTokenException"
	kindIncompleteSignature = ofService + "IncompleteSignatureException"
	kindInvalidSignature    = ofService + "InvalidSignatureException"
	kindUnrecognizedClient  = ofService + "UnrecognizedClientException"
)

// DynamoDB's words, for a call and for an action of a transaction.
const conditionFailed, collectionFull = "The conditional request failed", "Collection size exceeded."

// A failure is any answer but success or a refusal.
type failure struct {
	status        int
	kind, message string
	item          item.Item    // of a failed condition, if it was asked for
	reasons       cancellation // of a transaction
	obstacle      bool         // see obstacle
	unknown       bool         // whatever its status, it doesn't say that the request has no effect
}

func (f *failure) Error() string { return f.message }

func rejection(kind, message string) *failure {
	return &failure{status: http.StatusBadRequest, kind: kind, message: message}
}

func errUnknown(why string) *failure {
	return &failure{status: http.StatusInternalServerError, kind: kindInternal, message: why, unknown: true}
}

// errUnreadable is for a request that httpd gave up on. Unless the request was at fault, it may be sent again.
func errUnreadable(err error) error {
	if screened, ok := err.(screenedOut); ok {
		return screened.error
	}
	switch err {
	case httpd.ErrTooLarge:
		return errTooLarge
	case httpd.ErrTooSlow:
		return &failure{status: http.StatusRequestTimeout, kind: kindTimeout, message: sentence(err.Error())}
	case httpd.ErrGreedyClient:
		return &failure{status: http.StatusTooManyRequests, kind: kindLimitExceeded, message: sentence(err.Error())}
	case httpd.ErrNoMemory, httpd.ErrCrowded, httpd.ErrStopping:
		return &refusal{reason: wire.Refusal_BUSY, detail: sentence(err.Error())}
	}
	return rejection(kindSerialization, "The HTTP request could not be read: "+err.Error())
}

var (
	errTooLarge     = &failure{status: http.StatusRequestEntityTooLarge, kind: kindTooLarge, message: "The request's body is too large: the limit is 16 MiB"}
	errNoTable      = obstacle(kindNotFound, "Requested resource not found")
	errWriteUnknown = errUnknown("The write may or may not have taken effect. Send it again with the same request ID to learn which")
)

// A refusal promises that the attempt had no effect, and that another may succeed.
type refusal struct {
	reason       wire.Refusal
	retryAfterMs uint32
	table        string // a hidden one, if the cause is a global index
	write        bool
	rationed     bool // see wire.Reply
	detail       string
}

func (r *refusal) Error() string {
	if _, index := wire.SplitName(r.table); index != "" {
		return cmp.Or(r.detail, indexRefusalMessages[r.reason]) + ". Index: " + index
	}
	return cmp.Or(r.detail, refusalMessages[r.reason])
}

var refusalMessages = [...]string{
	wire.Refusal_HOT_KEY:           "This key is getting more requests than it can be served. Other keys are not affected",
	wire.Refusal_PARTITION_CEILING: "This key's partition is at its ceiling",
	wire.Refusal_TABLE_BUDGET:      "The level of configured provisioned throughput for the table was exceeded",
	wire.Refusal_UNREACHABLE:       "This key's partition can't be reached just now",
	wire.Refusal_BUSY:              "The router or the storage node is too busy just now",
}

var (
	adviseSharing   = refusalMessages[wire.Refusal_HOT_KEY] + ". If the table had the tag " + wire.ShareReadsTag + "=on, one read would answer all who ask the same"
	adviseCombining = refusalMessages[wire.Refusal_HOT_KEY] + ". If the table had the tag " + wire.CombineWritesTag + "=on, the key could take many times as many small writes"
)

const retryAfterField = "X-Amz-Retry-After"

// defaultRetryAfterMs goes with a 500 or 503 that has no better advice. Without any, the
// SDKs for Go and JavaScript use up their attempts in 175 ms, before a new leader is elected.
const defaultRetryAfterMs = 250

// maxMessage cuts short the messages that quote the request.
const maxMessage = 4 << 10

func shortened(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), maxMessage)], "?")
}

// respond fills in the response with what the call has written to out, or else the error.
func (c *call) respond(err error) outcome {
	result := done
	c.http.Status = http.StatusOK
	switch e := explain(err).(type) {
	case *refusal:
		result, c.http.Heavy = c.refuse(e), true
	case *failure:
		result = c.fail(e)
	}
	c.server.stamper.stamp(c.http, c.server.backend.Clock().Read(clock.Now()))
	httpd.AddField(c.http, "Content-Type", sigv4.ContentType)
	addNumber(c.http, "X-Amz-Crc32", crc32.ChecksumIEEE(c.out))
	c.http.Out = c.out
	return result
}

// explain returns nil, a *refusal or a *failure.
func explain(err error) error {
	switch err.(type) {
	case nil, *refusal, *failure:
		return err
	}
	if invalid, ok := errors.AsType[item.Invalid](err); ok {
		return rejection(kindValidation, string(invalid))
	}
	if malformed, ok := errors.AsType[item.Malformed](err); ok {
		return rejection(kindSerialization, string(malformed))
	}
	s := status.Convert(err)
	if kind, ok := statusKinds[s.Code()]; ok {
		return rejection(kind, sentence(s.Message()))
	}
	return &refusal{reason: wire.Refusal_UNREACHABLE, detail: sentence(s.Message())}
}

var statusKinds = map[codes.Code]string{
	codes.NotFound:           kindNotFound,
	codes.AlreadyExists:      kindInUse,
	codes.FailedPrecondition: kindInUse,
	codes.InvalidArgument:    kindValidation,
	codes.ResourceExhausted:  kindLimitExceeded,
	codes.Unauthenticated:    kindUnrecognizedClient,
}

func sentence(message string) string {
	first, size := utf8.DecodeRuneInString(message)
	if size == 0 {
		return message
	}
	return string(unicode.ToUpper(first)) + message[size:]
}

func (c *call) refuse(r *refusal) outcome {
	httpd.AddField(c.http, "X-Heatsink-Refusal", outcomeNames[r.reason])
	if r.reason == wire.Refusal_UNREACHABLE || r.reason == wire.Refusal_BUSY {
		c.http.Status = http.StatusServiceUnavailable
		addNumber(c.http, retryAfterField, cmp.Or(r.retryAfterMs, defaultRetryAfterMs))
		c.beginError(kindUnavailable, r.Error())
		c.put("}")
		if r.rationed { // a hot key raises no alert
			return outcome(wire.Refusal_HOT_KEY)
		}
		return outcome(r.reason)
	}
	c.http.Status = http.StatusBadRequest
	addNumber(c.http, retryAfterField, r.retryAfterMs)
	resource, operation, limit := "Table", "Read", "KeyRangeThroughputExceeded"
	if _, index := wire.SplitName(r.table); index != "" {
		resource = "Index"
	}
	if r.write {
		operation = "Write"
	}
	if r.reason == wire.Refusal_TABLE_BUDGET {
		limit = "ProvisionedThroughputExceeded"
	}
	c.beginError(kindThroughput, r.Error())
	c.put(`,"ThrottlingReasons":[{"reason":"`, resource, operation, limit, `","resource":"`, request.ARNPrefix, r.table, `"}]}`)
	return outcome(r.reason)
}

func (c *call) fail(f *failure) outcome {
	c.http.Status = f.status
	c.beginError(f.kind, shortened(f.message))
	if len(f.item) > 0 {
		c.out = f.item.AppendJSON(append(c.out, `,"Item":`...))
	}
	if f.reasons != nil {
		f.reasons.putIn(c)
	}
	c.put("}")
	switch {
	case f.kind == kindCancelled:
		return f.reasons.outcome()
	case f.kind == kindConditionFailed:
		return done
	case f.unknown:
		httpd.AddField(c.http, "X-Heatsink-Outcome", outcomeNames[unknown])
		addNumber(c.http, retryAfterField, defaultRetryAfterMs)
		return unknown
	}
	return rejected
}

// beginError drops whatever had been written.
func (c *call) beginError(kind, message string) {
	c.out = c.out[:0]
	c.put(`{"__type":"`, kind, `","message":`)
	c.putQuoted(message)
}

func addNumber(x *httpd.Exchange, field string, n uint32) {
	var digits [10]byte
	httpd.AddField(x, field, strconv.AppendUint(digits[:0], uint64(n), 10))
}
