package calls

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

type sdk = *dynamodb.Client

// A route is a set of clients that all use TLS, or all don't.
type route struct {
	store, floor sdk
	recorded     sdk // calls the store, and leaves its answer with the floor
}

// routeTo returns clients that retry patiently, since a fill may outrun the disks. The rig counts their retries.
func (r *rig) routeTo(router string, server *httptest.Server) route {
	m := r.cluster.Manifest()
	retryer := retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts, o.RateLimiter = 1000, ratelimit.None
		o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) {
			r.retries.Add(1)
			return 50 * time.Millisecond, nil
		})
	})
	client := func(url string, through dynamodb.HTTPClient) sdk {
		return dynamodb.New(dynamodb.Options{
			BaseEndpoint: &url, Region: "local", HTTPClient: through, Retryer: retryer,
			Credentials: credentials.NewStaticCredentialsProvider(m.AccessKey, m.SecretKey, ""),
		})
	}
	direct := server.Client()
	direct.Transport.(*http.Transport).MaxIdleConnsPerHost = loaders
	recording := smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		response, err := direct.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		r.floor.answer.Store(&answer)
		response.Body = io.NopCloser(bytes.NewReader(answer))
		return response, err
	})
	return route{store: client(router, direct), floor: client(server.URL, direct), recorded: client(router, recording)}
}
