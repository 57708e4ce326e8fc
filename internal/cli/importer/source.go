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
	// streamTimeout is shorter, since a standby falls behind for as long as it waits on a connection that has died.
	streamTimeout   = 10 * time.Second
	idleConnections = 1024 // each shard that is followed has one
	// maxAnswer has room for a page of 1 MB, however much larger its JSON is.
	maxAnswer = 128 << 20
)

// A Source is a Caller for any service that speaks DynamoDB's protocol. It makes one attempt at a call.
// Package client won't do, since it knows no regions or session tokens, and holds answers to Heatsink's own outcomes.
// An SDK would turn every item into a tree and back.
type Source struct {
	url, region string
	streams     string // the URL for those
	key         aws.Credentials
	signer      *v4.Signer
	http        *http.Client
}

var regionInHost = regexp.MustCompile(`\bdynamodb(?:-fips)?\.([a-z0-9-]+)\.`)

// parseEndpoint takes a URL, or HOST:PORT.
func parseEndpoint(endpoint string) (*url.URL, error) {
	if !strings.Contains(endpoint, "://") && strings.Contains(endpoint, ":") {
		endpoint = "http://" + endpoint
	}
	u, err := url.Parse(endpoint)
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is neither HOST:PORT nor a URL such as https://dynamodb.eu-west-1.amazonaws.com", endpoint)
	}
	return u, nil
}

// NewSource goes by the host's name if it is given no region. DynamoDB serves streams at another host, and other services at the same.
func NewSource(endpoint, region string, key aws.Credentials) (*Source, error) {
	u, err := parseEndpoint(endpoint)
	if err != nil {
		return nil, err
	}
	streams := *u
	if strings.HasPrefix(u.Host, "dynamodb.") && strings.Contains(u.Host, ".amazonaws.com") {
		streams.Host = "streams." + u.Host
	}
	if found := regionInHost.FindStringSubmatch(u.Host); found != nil {
		region = cmp.Or(region, found[1])
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, idleConnections
	transport.DisableCompression = true // the checksum is of the bytes as they are sent
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Source{u.String(), cmp.Or(region, "us-east-1"), streams.String(), key, v4.NewSigner(),
		&http.Client{Transport: transport, CheckRedirect: stay}}, nil
}

// Endpoint returns the URL with the region, which some services keep apart at one address.
func (s *Source) Endpoint() string { return strings.TrimSuffix(s.url, "/") + " " + s.region }

// SetStreams names the endpoint that serves its streams.
func (s *Source) SetStreams(endpoint string) error {
	u, err := parseEndpoint(endpoint)
	if err == nil {
		s.streams = u.String()
	}
	return err
}

// CallAs sends the ID in a header that only Heatsink heeds.
func (s *Source) CallAs(ctx context.Context, id, target string, in, out any) error {
	endpoint, timeout := s.url, sourceTimeout
	if strings.HasPrefix(target, client.Streams) {
		endpoint, timeout = s.streams, streamTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-amz-json-1.0")
	request.Header.Set("X-Amz-Target", target)
	request.Header.Set("X-Heatsink-Request-Id", id)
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
