package bucket

import (
	"context"
	"errors"
)

// A Source is a Bucket that others write too, so it may hold any number of objects, of any size, and each may be replaced at any time.
type Source interface {
	Bucket
	// Find returns the sizes of the wanted objects whose names begin with the prefix. It stops once it has over so many.
	// It fails with ErrNotAFile if it can't tell what one of those names stands for.
	Find(ctx context.Context, prefix string, wanted func(name string) bool, most int) (map[string]int64, error)
	// GetVersionedPart is GetPart, and says which version of the object the bytes are of.
	GetVersionedPart(ctx context.Context, name string, offset, size int64) (Part, error)
}

// ErrNotAFile is for a folder's entry such as a pipe, or a link that leads to no file.
var ErrNotAFile = errors.New("it is neither a file nor a link to one")

// A Part is some bytes of an object.
type Part struct {
	Data []byte
	Version
}

// A Version tells an object from those that have had its name before. It is zero for a part that begins beyond the object's end.
type Version struct {
	Tag  string
	Size int64 // of the whole object, or UntoldSize
}

// UntoldSize is for a store, or a proxy, whose answer doesn't say where the object ends.
const UntoldSize = -1

// A limitedSource gives up on calls as a [limited] bucket does.
type limitedSource struct {
	*limited
	source Source
}

func (l limitedSource) Find(ctx context.Context, prefix string, wanted func(string) bool, most int) (map[string]int64, error) {
	return call(ctx, l.limited, prefix, func(ctx context.Context) (map[string]int64, error) { return l.source.Find(ctx, prefix, wanted, most) })
}

func (l limitedSource) GetVersionedPart(ctx context.Context, name string, offset, size int64) (Part, error) {
	return call(ctx, l.limited, name, func(ctx context.Context) (Part, error) { return l.source.GetVersionedPart(ctx, name, offset, size) })
}

// ErrBadName is Find's error for a name that a folder can have, and an object can't.
var ErrBadName = errors.New("the name is not UTF-8: rename it")
