// Package bucket keeps named objects in a folder, or in a store that speaks S3's protocol.
package bucket

import (
	"context"
	"fmt"
	"net/url"
	"path/filepath"
	"time"
)

// transferTimeout ends one try at one object, so that a store that has gone silent is noticed.
const transferTimeout = 2 * time.Minute

// A Bucket holds objects of a few megabytes, under names whose parts are joined by slashes.
// It is safe for concurrent use. Every call returns when its context ends, though a change may yet take effect.
type Bucket interface {
	// Put returns once the object is durable. Nobody sees a part of it. A full store fails with ENOSPC or EDQUOT.
	// A write-once store fails to replace an object with other bytes, or to delete it, until its retention has passed.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// GetPart is Get for some bytes of an object, of which there must be at least one. It returns fewer if the object ends sooner.
	GetPart(ctx context.Context, name string, offset, size int64) ([]byte, error)
	// Modified returns when the object was put, by the store's clock. That may be rounded down to the second,
	// and may be far from any other clock: it tells that an object has changed, and never how old it is.
	Modified(ctx context.Context, name string) (time.Time, error)
	// List returns the size of every object under the folder, however deep, by its full name. The folder "." is the whole bucket.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Names is List without sizes, for a folder that may be vast. If it is given prefixes, the part of a name that follows the
	// folder must begin with one, and they may hold no slash. It may stop once it has enough names, unless that is zero.
	Names(ctx context.Context, folder string, enough int, prefixes ...string) ([]string, error)
	// Delete succeeds also if there is no such object.
	Delete(ctx context.Context, name string) error
}

// Open returns the bucket at file:///PATH, or at s3://BUCKET/PREFIX?endpoint=URL&region=NAME.
// It only reads settings: whether the bucket can be reached shows when it is used.
func Open(ctx context.Context, location string) (Source, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, err
	case u.User != nil:
		return nil, fmt.Errorf("%s holds a secret: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead", u.Redacted())
	case u.Scheme == "file" && u.Host == "" && filepath.IsAbs(u.Path):
		f := folder(filepath.Clean(u.Path))
		return limitedSource{limit(f, transferTimeout), f}, nil
	case u.Scheme == "s3" && u.Host != "":
		return openS3(ctx, u)
	}
	return nil, fmt.Errorf("%q is neither file:///PATH nor s3://BUCKET/PREFIX", location)
}

// FolderURL returns the location of a local folder.
func FolderURL(path string) (string, error) {
	path, err := filepath.Abs(path)
	return (&url.URL{Scheme: "file", Path: path}).String(), err
}
