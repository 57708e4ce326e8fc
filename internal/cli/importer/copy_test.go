package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"heatsink/internal/cli/client"
)

func sourceAt(t *testing.T, serve http.HandlerFunc) *Source {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	source, err := NewSource(server.URL, "eu-west-1", aws.Credentials{AccessKeyID: "reader", SecretAccessKey: "secret", SessionToken: "token"})
	check(t, err)
	return source
}

func TestASurveyNamesAllThatCannotBeCarriedOver(t *testing.T) {
	answers := map[string]string{
		"ListTables": `{"TableNames":["scores"]}`,
		"DescribeTable": `{"Table":{"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"team","AttributeType":"S"},{"AttributeName":"pk","AttributeType":"S"}],
			"GlobalSecondaryIndexes":[{"IndexName":"by-team","KeySchema":[{"AttributeName":"team","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}],"StreamSpecification":{"StreamEnabled":true},"Replicas":[{"RegionName":"a"}],
			"SSEDescription":{"Status":"ENABLED"},"TableClassSummary":{"TableClass":"COLD"},"BillingModeSummary":{"BillingMode":"PAY_PER_REQUEST"}}}`,
		"DescribeContinuousBackups": `{"ContinuousBackupsDescription":{"PointInTimeRecoveryDescription":{"PointInTimeRecoveryStatus":"ENABLED"}}}`,
		"ListTagsOfResource":        `{"Tags":[{"Key":"aws:stack","Value":"a"},{"Key":"team","Value":""}]}`,
	}
	job := Copy{From: sourceAt(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/dynamodb/") || r.Header.Get("X-Amz-Security-Token") != "token" {
			t.Errorf("it sent %v", r.Header)
		}
		if answer, ok := answers[strings.TrimPrefix(r.Header.Get("X-Amz-Target"), client.Dynamo)]; ok {
			fmt.Fprint(w, answer)
		} else {
			http.Error(w, `{"__type":"a#AccessDeniedException","message":"not for you"}`, http.StatusBadRequest)
		}
	})}
	tables, err := job.Survey(t.Context(), nil)
	check(t, err)
	table := tables[0]
	for _, want := range []string{"stream", "other regions", "encryption", "COLD", "point-in-time", "time to live", "aws:stack"} {
		if !slices.ContainsFunc(table.Lost, func(lost string) bool { return strings.Contains(lost, want) }) {
			t.Errorf("nothing is said of %q in %q", want, table.Lost)
		}
	}
	if d := table.description; len(table.Lost) != 7 || len(table.tags) != 1 || len(d.normal().AttributeDefinitions) != 1 || d.billing() != (billing{OnDemand: true, Units: units{noLimit, noLimit}}) {
		t.Errorf("it would make %+v", table)
	}
}

func TestASourceIsAskedAgainUnlessItsAnswerIsFinal(t *testing.T) {
	var calls atomic.Int64
	job := Copy{From: sourceAt(t, func(w http.ResponseWriter, r *http.Request) {
		switch calls.Add(1) {
		case 1:
			http.Error(w, `{"__type":"a#ThrottlingException"}`, http.StatusBadRequest)
		case 2:
			http.Error(w, "a proxy's page", http.StatusBadGateway)
		case 3:
			w.Header().Set("x-amz-crc32", "1")
			fmt.Fprint(w, `{"TableNames":[]}`)
		default:
			http.Error(w, `{"__type":"a#UnrecognizedClientException"}`, http.StatusBadRequest)
		}
	})}
	if _, err := job.Survey(t.Context(), nil); !client.IsType(err, "UnrecognizedClientException") || calls.Load() != 4 {
		t.Errorf("after %d calls it ended with %v", calls.Load(), err)
	}
}

func TestAnEndpointGivesTheRegion(t *testing.T) {
	for endpoint, want := range map[string]string{
		"https://dynamodb.eu-north-1.example": "eu-north-1", "127.0.0.1:1": "us-east-1", "dynamodb.example": "", "ftp://a": "",
	} {
		if source, err := NewSource(endpoint, "", aws.Credentials{}); (err != nil) != (want == "") || err == nil && source.region != want {
			t.Errorf("%s gave %+v: %v", endpoint, source, err)
		}
	}
}

func TestADigestTellsItemsApartByTheirValuesAlone(t *testing.T) {
	began := time.Unix(1_000_000, 0)
	of := func(items ...string) sum {
		d := digest{expiresBy: "until", began: began, byMinute: map[int64]sum{}}
		for _, text := range items {
			check(t, d.add([]byte(text)))
		}
		live, _ := d.split(began.Add(time.Hour))
		return live
	}
	const first, second = `{"a":{"N":"1.50"},"b":{"SS":["x","y"]}}`, `{"until":{"N":"1010000"}}`
	want := of(first, second)
	if of(second, `{"b":{"SS":["y","x"]},"a":{"N":"15e-1"}}`, `{"until":{"N":"1003000"}}`) != want {
		t.Error("order, spelling or an item that may have expired made a difference")
	}
	for _, items := range [][]string{{first}, {first, first}, {first, second, second}, {first, `{"until":{"N":"1010001"}}`}, {first, second, `{"until":{"S":"1"}}`}} {
		if of(items...) == want {
			t.Errorf("%s made no difference", items)
		}
	}
}

// Applications write such dates to say "never", and no service deletes those items.
func TestItemsWhoseDatesAreTooOldToExpireAreVerified(t *testing.T) {
	began := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for date, expires := range map[int64]bool{-1: false, 0: false, 86_400: false, began.AddDate(-6, 0, 0).Unix(): false, began.AddDate(-5, 0, 0).Unix(): true, began.Unix() - 1: true} {
		d := digest{expiresBy: "until", began: began, byMinute: map[int64]sum{}}
		check(t, d.add(fmt.Appendf(nil, `{"until":{"N":"%d"}}`, date)))
		if live, expiring := d.split(began); live.items+expiring != 1 || (expiring == 1) != expires {
			t.Errorf("at the date %d it verifies %d items, and leaves out %d", date, live.items, expiring)
		}
	}
}

// D402.
func TestOnlyAPageCanEndAScan(t *testing.T) {
	for answer, isPage := range map[string]bool{
		`{"Items":[]}`: true, `{"Count":0}`: true, `{"Items":[{}],"Count":1}`: true,
		`{}`: false, `null`: false, `{"__type":"InternalServerError"}`: false, `{"Count":3}`: false, `{"Items":[{}],"Count":2}`: false,
	} {
		source := sourceAt(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, answer) })
		if _, next, err := readPage(t.Context(), source, "players", 0, 1, cursor{}); next.Ended != isPage || (err == nil) != isPage {
			t.Errorf("%s gave %+v: %v", answer, next, err)
		}
	}
}
