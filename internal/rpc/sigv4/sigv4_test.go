package sigv4

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	testID     = "HSKEY"
	testSecret = "a secret"
	testHost   = "router.example:8000"
	testTarget = "DynamoDB_20120810.GetItem"
)

var (
	noon     = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)
	testBody = []byte(`{"TableName":"players"}`)
)

type headers struct{ http.Header }

func (h headers) PeekBytes(name []byte) []byte { return []byte(h.Get(string(name))) }

func signed(secret string, at time.Time) headers {
	h := headers{http.Header{"Host": {testHost}}}
	NewSigner(testID, secret).Sign(h, testHost, testTarget, testBody, at)
	return h
}

func verify(v *Verifier, secret string, h headers, body []byte) error {
	auth, err := Parse(h.PeekBytes([]byte("authorization")))
	if err != nil {
		return err
	}
	signedAt, err := v.Verify(&auth, secret, h, body)
	if err != nil {
		return err
	}
	return CheckDate(signedAt, noon)
}

func signedBySDK(t *testing.T, region string, extra http.Header) headers {
	request, err := http.NewRequest(http.MethodPost, "http://"+testHost+"/", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header = extra
	request.Header.Set("X-Amz-Target", testTarget)
	digest := sha256.Sum256(testBody)
	credentials := aws.Credentials{AccessKeyID: testID, SecretAccessKey: testSecret}
	if err := v4.NewSigner().SignHTTP(context.Background(), credentials, request, hex.EncodeToString(digest[:]), service, region, noon); err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Host", testHost)
	return headers{request.Header}
}

func TestSignsAsTheSDKDoes(t *testing.T) {
	got, want := signed(testSecret, noon), signedBySDK(t, signingRegion, http.Header{})
	if got.Get("Authorization") != want.Get("Authorization") {
		t.Errorf("got  %s\nwant %s", got.Get("Authorization"), want.Get("Authorization"))
	}
}

func TestSignsARequestIDAsTheSDKDoes(t *testing.T) {
	const id = " an   ID "
	got, want := http.Header{}, signedBySDK(t, signingRegion, http.Header{"X-Heatsink-Request-Id": {id}})
	NewSigner(testID, testSecret).SignWrite(got, testHost, testTarget, id, testBody, noon)
	if got.Get("Authorization") != want.Get("Authorization") {
		t.Errorf("got  %s\nwant %s", got.Get("Authorization"), want.Get("Authorization"))
	}
}

func TestSignsAnSDKsIDAndCountAsTheSDKDoes(t *testing.T) {
	got, want := http.Header{}, signedBySDK(t, signingRegion, http.Header{"Amz-Sdk-Invocation-Id": {"id"}, "Amz-Sdk-Request": {"attempt=2"}})
	NewSigner(testID, testSecret).SignAsSDK(got, testHost, testTarget, "id", 2, testBody, noon)
	for _, name := range []string{"Authorization", "Amz-Sdk-Invocation-Id", "Amz-Sdk-Request"} {
		if got.Get(name) != want.Get(name) {
			t.Errorf("got  %s\nwant %s", got.Get(name), want.Get(name))
		}
	}
}

func TestVerifiesTheSDKInAnyRegion(t *testing.T) {
	var v Verifier
	for _, region := range []string{"us-east-1", "moon", "us-east-1"} {
		h := signedBySDK(t, region, http.Header{"Amz-Sdk-Request": {"attempt=1; max=3"}})
		if err := verify(&v, testSecret, h, testBody); err != nil {
			t.Errorf("%s: %v", region, err)
		}
	}
}

func TestSignerFollowsTheDay(t *testing.T) {
	signer, h := NewSigner(testID, testSecret), headers{http.Header{"Host": {testHost}}}
	signer.Sign(h, testHost, testTarget, testBody, noon.AddDate(0, 0, -1))
	signer.Sign(h, testHost, testTarget, testBody, noon)
	if err := verify(new(Verifier), testSecret, h, testBody); err != nil {
		t.Error(err)
	}
}

func TestRejects(t *testing.T) {
	with := func(name, value string) headers {
		h := signed(testSecret, noon)
		h.Set(name, value)
		return h
	}
	edited := func(from, to string) headers {
		return with("Authorization", strings.Replace(signed(testSecret, noon).Get("Authorization"), from, to, 1))
	}
	for name, c := range map[string]struct {
		headers headers
		want    error
	}{
		"unsigned":        {with("Authorization", ""), ErrUnsigned},
		"another scheme":  {with("Authorization", "Basic c2VjcmV0"), ErrMalformed},
		"forged":          {signed("a guess", noon), ErrMismatch},
		"another call":    {with("X-Amz-Target", "DynamoDB_20120810.DeleteTable"), ErrMismatch},
		"another host":    {with("Host", "elsewhere"), ErrMismatch},
		"padded call":     {with("X-Amz-Target", testTarget+"\v"), ErrMismatch},
		"redated":         {with("X-Amz-Date", "20270104T120001Z"), ErrMismatch},
		"undated":         {with("X-Amz-Date", "2027010xT120000Z"), ErrDate},
		"another day":     {with("X-Amz-Date", "20270105T120000Z"), ErrScope},
		"another service": {edited("/dynamodb/", "/s3/"), ErrScope},
		"call unsigned":   {edited(";x-amz-target", ""), ErrCoverage},
		"header repeated": {edited("host;", "host;host;"), ErrMalformed},
		"expired":         {signed(testSecret, noon.Add(-MaxSkew-time.Second)), ErrExpired},
		"postdated":       {signed(testSecret, noon.Add(MaxSkew+time.Second)), ErrPremature},
		"nearly expired":  {signed(testSecret, noon.Add(-MaxSkew)), nil},
	} {
		if err := verify(new(Verifier), testSecret, c.headers, testBody); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if err := verify(new(Verifier), testSecret, signed(testSecret, noon), []byte(`{"TableName":"payments"}`)); !errors.Is(err, ErrMismatch) {
		t.Errorf("another body: got %v", err)
	}
}

func TestCachedKeyDiesWithItsSecret(t *testing.T) {
	var v Verifier
	h := signed(testSecret, noon)
	if err := verify(&v, testSecret, h, testBody); err != nil {
		t.Fatal(err)
	}
	if err := verify(&v, "a new secret", h, testBody); !errors.Is(err, ErrMismatch) {
		t.Errorf("got %v", err)
	}
}

func TestMoreKeysThanTheCacheHoldsAreAllVerified(t *testing.T) {
	var v Verifier
	for i := range 2 * maxCachedKeys {
		h := signedBySDK(t, fmt.Sprint("region", i%(maxCachedKeys+10)), http.Header{})
		if err := verify(&v, testSecret, h, testBody); err != nil {
			t.Fatal(err)
		}
		if err := verify(&v, "another secret", h, testBody); !errors.Is(err, ErrMismatch) {
			t.Fatalf("under another secret: %v", err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	good := signed(testSecret, noon)
	f.Add(good.Get("Authorization"), good.Get("X-Amz-Date"))
	f.Fuzz(func(t *testing.T, authorization, date string) {
		h := signed(testSecret, noon)
		h.Set("Authorization", authorization)
		h.Set("X-Amz-Date", date)
		if verify(new(Verifier), "a secret that never signed", h, testBody) == nil {
			t.Error("verified")
		}
	})
}
