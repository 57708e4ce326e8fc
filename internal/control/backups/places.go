package backups

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
)

// A Place is where exports go, and imports come from.
type Place struct {
	bucket.Source
	url string
}

// Places are those that the operator has listed, by the names that callers give as S3Bucket.
type Places map[string]Place

// OpenPlaces takes the locations, and that of the backups.
func OpenPlaces(ctx context.Context, locations []string, backups string) (Places, error) {
	places := Places{}
	for _, location := range locations {
		b, err := bucket.Open(ctx, location)
		if err != nil {
			return nil, err
		}
		u, _ := url.Parse(location) // it has just been
		name := u.Host
		if u.Scheme == "file" {
			name = path.Base(u.Path)
		}
		switch _, taken := places[name]; {
		case backups == "":
			return nil, errors.New("exports and imports also need --backups")
		case taken:
			return nil, fmt.Errorf("two places have the name %s", name)
		case isWithin(backups, location):
			return nil, fmt.Errorf("%s holds the store of --backups, which callers could then read and write", location)
		}
		places[name] = Place{b, location}
	}
	return places, nil
}

func isWithin(inner, outer string) bool {
	a, errA := url.Parse(inner)
	b, errB := url.Parse(outer)
	folder := func(u *url.URL) string { return strings.TrimSuffix(path.Clean("/"+u.Path), "/") + "/" }
	return errA == nil && errB == nil && a.Host == b.Host && a.Query().Get("endpoint") == b.Query().Get("endpoint") && strings.HasPrefix(folder(a), folder(b))
}

// of returns a transfer's place. No prefix may lead out of it, whatever a store or a proxy makes of dots and slashes.
func (ps Places) of(t *wire.Transfer) (Place, error) {
	place, listed := ps[t.Bucket]
	if !listed {
		return place, status.Errorf(codes.InvalidArgument, "the S3Bucket %s is none of the places that control's --exports lists", t.Bucket)
	}
	name := strings.TrimSuffix(t.Prefix, "/")
	if t.Prefix != "" && (!fs.ValidPath(name) || name == "." || strings.ContainsFunc(name, func(c rune) bool { return c < ' ' || c == '\\' })) {
		return place, status.Error(codes.InvalidArgument, `a prefix may not begin with a slash, or have a backslash, a control character, or a part that is empty, "." or ".."`)
	}
	return place, nil
}
