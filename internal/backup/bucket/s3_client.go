package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// s3Options are what follows the question mark of an s3:// location.
type s3Options struct{ endpoint, region string }

func parseS3Options(rawQuery string) (s3Options, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return s3Options{}, fmt.Errorf("an s3:// location's options: %w", err)
	}
	for name, values := range query {
		if name != "endpoint" && name != "region" {
			return s3Options{}, fmt.Errorf("an s3:// location takes endpoint and region, and not %s", name)
		} else if len(values) > 1 {
			return s3Options{}, fmt.Errorf("an s3:// location takes only one %s", name)
		}
	}
	options := s3Options{query.Get("endpoint"), query.Get("region")}
	if u, err := url.Parse(options.endpoint); options.endpoint != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
		return s3Options{}, errors.New("an s3:// location's endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	return options, nil
}

// newClient returns a client that asks of a store only what all the usual ones have. It finds credentials wherever
// AWS's tools do: in the environment, in ~/.aws, or in the machine's role. It looks again once the cache is invalidated.
func (o s3Options) newClient(ctx context.Context) (*s3.Client, *aws.CredentialsCache, error) {
	transport := awshttp.NewBuildableClient().WithTimeout(transferTimeout).WithTransportOptions(func(t *http.Transport) {
		t.DisableCompression = true
		// A connection that is closed holds its port for a minute. With the SDK's ten idle ones, control runs out of ports.
		t.MaxIdleConns, t.MaxIdleConnsPerHost = t.MaxConnsPerHost, t.MaxConnsPerHost
	})
	load := func(ctx context.Context) (aws.Config, error) {
		return config.LoadDefaultConfig(ctx, config.WithRegion(o.region), config.WithHTTPClient(transport))
	}
	cfg, err := load(ctx)
	if err != nil {
		return nil, nil, err
	}
	credentials := aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		cfg, err := load(ctx)
		if err != nil {
			return aws.Credentials{}, err
		}
		return cfg.Credentials.Retrieve(ctx)
	}))
	return s3.NewFromConfig(cfg, func(client *s3.Options) {
		client.Region, client.Credentials = cmp.Or(client.Region, "us-east-1"), credentials
		if o.endpoint != "" {
			client.BaseEndpoint = &o.endpoint
		}
		client.UsePathStyle = client.BaseEndpoint != nil // few other stores have a host name for each bucket
		// Many lack Amazon's newer checksums. An upload has its MD5, and a backup its own SHA-256 of every file.
		client.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		client.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		client.ContinueHeaderThresholdBytes = -1
		client.APIOptions = append(client.APIOptions, func(stack *middleware.Stack) error {
			return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("Plain", plain), "Signing", middleware.Before)
		})
	}), credentials, nil
}

// plain takes out what the SDK adds and S3's protocol doesn't need. Proxies in front of a store rewrite
// Accept-Encoding, which breaks a signature that covers it, and strict stores reject the parameter x-id.
func plain(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
	request := in.Request.(*smithyhttp.Request)
	request.Header.Del("Accept-Encoding")
	query := request.URL.Query()
	query.Del("x-id")
	request.URL.RawQuery = query.Encode()
	return next.HandleFinalize(ctx, in)
}
