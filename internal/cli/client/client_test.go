package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func serve(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New([]string{server.URL}, "id", "secret")
}

func fail(w http.ResponseWriter, status int, errorType, header, value string) {
	if header != "" {
		w.Header().Set(header, value)
	}
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"__type":"com.amazonaws.dynamodb.v20120810#%s","message":"no"}`, errorType)
}

func TestOutcomeNeedsStatusTypeAndHeaderToAgree(t *testing.T) {
	const refusal, throttled = "X-Heatsink-Refusal", "ProvisionedThroughputExceededException"
	for _, c := range []struct {
		status                   int
		errorType, header, value string
		want                     Outcome
	}{
		{200, "", "", "", Done},
		{400, "ConditionalCheckFailedException", "", "", Done},
		{400, throttled, refusal, "hot-key", HotKey},
		{400, throttled, refusal, "partition-ceiling", PartitionCeiling},
		{400, throttled, refusal, "table-budget", TableBudget},
		{503, "ServiceUnavailable", refusal, "unreachable", Unreachable},
		{503, "ServiceUnavailable", refusal, "busy", Busy},
		{500, "InternalServerError", "X-Heatsink-Outcome", "unknown", Unknown},
		{400, "ValidationException", "", "", Rejected},
		{400, throttled, refusal, "busy", Wrong},
		{503, "ServiceUnavailable", "", "", Wrong},
		{500, "InternalServerError", "", "", Wrong},
		{200, "", refusal, "hot-key", Wrong},
	} {
		var answer Answer
		serve(t, func(w http.ResponseWriter, _ *http.Request) { fail(w, c.status, c.errorType, c.header, c.value) }).
			Send(Request{Target: Dynamo + "PutItem"}, &answer)
		if answer.Outcome != c.want {
			t.Errorf("%+v: got %v", c, answer.Outcome)
		}
	}
}

func TestSendNeverRetries(t *testing.T) {
	var attempts atomic.Int32
	var answer Answer
	serve(t, func(http.ResponseWriter, *http.Request) {
		attempts.Add(1)
		panic(http.ErrAbortHandler)
	}).Send(Request{Target: Dynamo + "PutItem"}, &answer)
	if answer.Outcome != NoAnswer || attempts.Load() != 1 {
		t.Errorf("got %v after %d attempts", answer.Outcome, attempts.Load())
	}
}

func TestCallRetriesRefusalsButNotRejections(t *testing.T) {
	var attempts atomic.Int32
	_, err := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		if attempts.Add(1) == 1 {
			fail(w, 503, "ServiceUnavailable", "X-Heatsink-Refusal", "busy")
		} else {
			fail(w, 400, "ResourceNotFoundException", "", "")
		}
	}).Partitions(t.Context(), "absent")
	if !IsType(err, "ResourceNotFoundException") || attempts.Load() != 2 {
		t.Errorf("got %v after %d attempts", err, attempts.Load())
	}
}
