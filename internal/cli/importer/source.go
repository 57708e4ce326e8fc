package importer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"heatsink/internal/cli/client"
)

const (
	sourceTimeout = time.Minute
	// maxAnswer has room for a page of 1 MB, however much larger its JSON is.
	maxAnswer = 128 << 20
)

// A Source is a Caller for any service that speaks DynamoDB's protocol. It makes one attempt at a call.
// Package client won't do, since it knows no regions or session tokens, and holds answers to Heatsink's own outcomes.
// An SDK would turn every item into a tree and back.
type Source struct {
	url, region string
	key         aws.Credentials
	signer      *v4.Signer
	http        *http.Client
}

var regionInHost = regexp.MustCompile(`\bdynamodb(?:-fips)?\.([a-z0-9-]+)\.`)

// NewSource takes an endpoint as a URL or as HOST:PORT. With no region, it goes by the host's name.
func NewSource(endpoint, region string, key aws.Credentials) (*Source, error) {
	if !strings.Contains(endpoint, "://") && strings.Contains(endpoint, ":") {
		endpoint = "http://" + endpoint
	}
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is neither HOST:PORT nor a URL such as https://dynamodb.eu-west-1.amazonaws.com", endpoint)
	}
	if found := regionInHost.FindStringSubmatch(u.Host); found != nil {
		region = cmp.Or(region, found[1])
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = tablesAtOnce * segments
	transport.DisableCompression = true // the checksum is of the bytes as they are sent
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Source{u.String(), cmp.Or(region, "us-east-1"), key, v4.NewSigner(),
		&http.Client{Transport: transport, Timeout: sourceTimeout, CheckRedirect: stay}}, nil
}

// Endpoint returns the URL with the region, which some services keep apart at one address.
func (s *Source) Endpoint() string { return strings.TrimSuffix(s.url, "/") + " " + s.region }

// CallAs ignores the ID, since a source is only read.
func (s *Source) CallAs(ctx context.Context, _, target string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-amz-json-1.0")
	request.Header.Set("X-Amz-Target", target)
	if err := s.signer.SignHTTP(ctx, s.key, request, fmt.Sprintf("%x", sha256.Sum256(body)), "dynamodb", s.region, time.Now()); err != nil {
		return err
	}
	response, err := s.http.Do(request)
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxAnswer))
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, endless := errors.AsType[*http.MaxBytesError](err)
	switch {
	case untrusted || endless:
		return err
	case err != nil:
		return &client.Error{Outcome: client.NoAnswer, Message: err.Error()}
	case response.StatusCode != http.StatusOK:
		return sourceError(response.StatusCode, body)
	case !slices.Contains([]string{"", fmt.Sprint(crc32.ChecksumIEEE(body))}, response.Header.Get("x-amz-crc32")):
		return &client.Error{Outcome: client.NoAnswer, Message: "the answer doesn't match its checksum"}
	}
	if err := json.Unmarshal(body, out); err != nil {
		return fmt.Errorf("its answer is not DynamoDB's: %w", err)
	}
	return nil
}

var throttles = []string{"ProvisionedThroughputExceededException", "ThrottlingException", "RequestLimitExceeded", "LimitExceededException"}

func sourceError(status int, body []byte) error {
	failure := client.ErrorIn(client.Rejected, status, body)
	if slices.Contains(throttles, failure.Type) {
		failure.Outcome = client.TableBudget
	} else if status == http.StatusTooManyRequests || status >= 500 && status != http.StatusNotImplemented {
		failure.Outcome = client.Busy
	}
	return failure
}
