package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"
)

type s3Bucket struct {
	client      *s3.Client
	credentials *aws.CredentialsCache
	name        *string
	prefix      string // empty, or ends in a slash
}

func openS3(ctx context.Context, u *url.URL) (Source, error) {
	options, err := parseS3Options(u.RawQuery)
	if err != nil {
		return nil, err
	}
	client, credentials, err := options.newClient(ctx)
	if err != nil {
		return nil, err
	}
	return &s3Bucket{client, credentials, &u.Host, strings.TrimLeft(strings.TrimRight(u.Path, "/")+"/", "/")}, nil
}

// signed makes a call. If the store turns it down, its key may have been replaced, so it is made once more with the credentials read afresh.
func signed[Out any](b *s3Bucket, call func() (Out, error)) (Out, error) {
	out, err := call()
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		switch response.HTTPStatusCode() {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden: // an expired token gets the first
			b.credentials.Invalidate()
			return call()
		}
	}
	return out, err
}

// noSuchKey goes by the store's own code. A bare 404 may be of the bucket or of a proxy, and so proves nothing.
func noSuchKey(err error) bool {
	answer, ok := errors.AsType[smithy.APIError](err)
	return ok && answer.ErrorCode() == "NoSuchKey"
}

func (b *s3Bucket) Put(ctx context.Context, name string, data []byte) error {
	// MD5 is the one checksum that every store takes, and a bucket with a retention period insists on one.
	sum := md5.Sum(data)
	_, err := signed(b, func() (*s3.PutObjectOutput, error) {
		return b.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: b.name, Key: new(b.prefix + name), Body: bytes.NewReader(data), ContentMD5: new(base64.StdEncoding.EncodeToString(sum[:])),
		})
	})
	if isFull(err) {
		return fmt.Errorf("%w: %w", syscall.ENOSPC, err)
	}
	// A write-once bucket refuses to replace an object, even with itself, as any retry of a Put asks it to.
	if response, answered := errors.AsType[*awshttp.ResponseError](err); answered && response.HTTPStatusCode()/100 == 4 {
		if stored, unread := b.Get(ctx, name); unread == nil && bytes.Equal(stored, data) {
			return nil
		}
	}
	return err
}

// isFull knows the ways in which stores of a fixed size say so. Amazon's has none.
func isFull(err error) bool {
	response, answered := errors.AsType[*awshttp.ResponseError](err)
	answer, coded := errors.AsType[smithy.APIError](err)
	return answered && response.HTTPStatusCode() == http.StatusInsufficientStorage || coded && strings.HasSuffix(answer.ErrorCode(), "QuotaExceeded")
}

func (b *s3Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	all, _, err := b.get(ctx, name, nil)
	return all.Data, err
}

func (b *s3Bucket) GetPart(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	part, err := b.GetVersionedPart(ctx, name, offset, size)
	return part.Data, err
}

func (b *s3Bucket) GetVersionedPart(ctx context.Context, name string, offset, size int64) (Part, error) {
	part, whole, err := b.get(ctx, name, new(fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)))
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok && response.HTTPStatusCode() == http.StatusRequestedRangeNotSatisfiable {
		return Part{}, nil
	}
	if n := int64(len(part.Data)); whole { // a proxy may ignore the range
		part.Data = part.Data[min(offset, n):min(offset+size, n)]
	}
	return part, err
}

func (b *s3Bucket) get(ctx context.Context, name string, byteRange *string) (_ Part, whole bool, _ error) {
	out, err := signed(b, func() (*s3.GetObjectOutput, error) {
		return b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.name, Key: new(b.prefix + name), Range: byteRange})
	})
	if noSuchKey(err) {
		return Part{}, false, fmt.Errorf("%s: %w", b.prefix+name, fs.ErrNotExist)
	} else if err != nil {
		return Part{}, false, err
	}
	data, err := io.ReadAll(out.Body)
	if err := errors.Join(err, out.Body.Close()); err != nil {
		return Part{}, false, err
	}
	if len(data) == 0 && out.ETag == nil {
		return Part{Data: data}, true, b.checkEmpty(ctx, name)
	}
	response, _ := awsmiddleware.GetRawResponse(out.ResultMetadata).(*smithyhttp.Response)
	whole = out.ContentRange == nil && (response == nil || response.StatusCode != http.StatusPartialContent)
	version := Version{cmp.Or(aws.ToString(out.ETag), aws.ToTime(out.LastModified).String()), UntoldSize}
	_, total, _ := strings.Cut(aws.ToString(out.ContentRange), "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil {
		version.Size = size
	} else if whole && out.ContentLength != nil { // without that, an answer that breaks off looks complete
		version.Size = *out.ContentLength
	}
	return Part{data, version}, whole, nil
}

// checkEmpty tells an empty object from a proxy's empty answer.
func (b *s3Bucket) checkEmpty(ctx context.Context, name string) error {
	sizes, err := b.list(ctx, name)
	if size, listed := sizes[name]; err == nil && (!listed || size != 0) {
		return fmt.Errorf("%s: the store gave an empty answer", b.prefix+name)
	}
	return err
}

func (b *s3Bucket) Modified(ctx context.Context, name string) (time.Time, error) {
	out, err := signed(b, func() (*s3.HeadObjectOutput, error) {
		return b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.name, Key: new(b.prefix + name)})
	})
	if err != nil {
		return time.Time{}, err
	}
	if out.LastModified == nil {
		return time.Time{}, fmt.Errorf("%s: the store gave no Last-Modified", b.prefix+name)
	}
	return *out.LastModified, nil
}

func (b *s3Bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	return b.list(ctx, strings.TrimPrefix(folder+"/", "./"))
}

// listsAtOnce hides the store's latency.
const listsAtOnce = 16

func (b *s3Bucket) Names(ctx context.Context, folder string, enough int, prefixes ...string) ([]string, error) {
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	found := make([][]string, len(prefixes))
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(listsAtOnce)
	for i, prefix := range prefixes {
		lists.Go(func() error {
			sizes, err := b.Find(ctx, folder+"/"+prefix, func(string) bool { return true }, cmp.Or(enough, math.MaxInt))
			found[i] = slices.Collect(maps.Keys(sizes))
			return err
		})
	}
	err := lists.Wait()
	return slices.Concat(found...), err
}

func (b *s3Bucket) list(ctx context.Context, prefix string) (map[string]int64, error) {
	return b.Find(ctx, prefix, func(string) bool { return true }, math.MaxInt)
}

func (b *s3Bucket) Find(ctx context.Context, prefix string, wanted func(string) bool, most int) (map[string]int64, error) {
	sizes := map[string]int64{}
	// A name may have characters that XML can't carry.
	next := &s3.ListObjectsV2Input{Bucket: b.name, Prefix: new(b.prefix + prefix), EncodingType: types.EncodingTypeUrl}
	for {
		page, err := signed(b, func() (*s3.ListObjectsV2Output, error) { return b.client.ListObjectsV2(ctx, next) })
		if err != nil {
			return nil, err
		}
		if page.IsTruncated == nil { // the SDK takes an empty body, or any other XML, for an empty page
			return nil, fmt.Errorf("%s: the store's answer is no list", *next.Prefix)
		}
		for _, object := range page.Contents {
			key := aws.ToString(object.Key)
			if page.EncodingType == types.EncodingTypeUrl { // not every store heeds that
				key, _ = url.QueryUnescape(key) // which leaves a malformed one empty
			}
			isFolder := strings.HasSuffix(key, "/") // stores that are built on a file system list those too
			if key == "" || object.Size == nil && !isFolder {
				return nil, fmt.Errorf("%s: the store listed an object without its name or its size", *next.Prefix)
			}
			if name := strings.TrimPrefix(key, b.prefix); !isFolder && wanted(name) {
				sizes[name] = *object.Size
			}
		}
		if !*page.IsTruncated || len(sizes) > most {
			return sizes, nil
		}
		// The SDK's paginator would take a missing token for the end, and a part of the list for the whole.
		if token := aws.ToString(page.NextContinuationToken); token == "" || token == aws.ToString(next.ContinuationToken) {
			return nil, fmt.Errorf("%s: the store cut its list short and gave no way to go on; it must support ListObjectsV2", *next.Prefix)
		}
		next.ContinuationToken = page.NextContinuationToken
	}
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	_, err := signed(b, func() (*s3.DeleteObjectOutput, error) {
		return b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: new(b.prefix + name)})
	})
	if noSuchKey(err) { // Amazon answers with success, but not every store does
		return nil
	}
	return err
}
