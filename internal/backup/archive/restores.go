package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"heatsink/internal/data/keyspace"
)

const restoresFolder = "restores"

// A Restore is one that some cluster has said it is working on.
type Restore struct {
	Backup string
	Job    uint64
}

func (r Restore) name() string { return restoresFolder + "/" + r.Backup + "." + keyspace.Format(r.Job) }

// Announce says that a restore is under way, or still is.
func (a *Archive) Announce(ctx context.Context, r Restore) error {
	return a.bucket.Put(ctx, r.name(), []byte(rand.Text()))
}

// Withdraw says that it has ended.
func (a *Archive) Withdraw(ctx context.Context, r Restore) error {
	return a.bucket.Delete(ctx, r.name())
}

// Restores returns the wanted ones that have been announced, each with a text that changes whenever it is announced again.
// The store's dates only serve as that, for the empty notices of release 0.4. They say nothing of a notice's age, since its clock may be wrong.
func (a *Archive) Restores(ctx context.Context, wanted func(Restore) bool) (map[Restore]string, error) {
	found, err := a.bucket.List(ctx, restoresFolder)
	if err != nil {
		return nil, err
	}
	notices := map[Restore]string{}
	for name := range found {
		backup, job, _ := strings.Cut(strings.TrimPrefix(name, restoresFolder+"/"), ".")
		id, err := keyspace.Parse(job)
		r := Restore{backup, id}
		if err != nil || !wanted(r) {
			continue
		}
		switch notice, err := a.notice(ctx, name); {
		case errors.Is(err, fs.ErrNotExist): // it has just ended
		case err != nil:
			return nil, err
		default:
			notices[r] = notice
		}
	}
	return notices, nil
}

func (a *Archive) notice(ctx context.Context, name string) (string, error) {
	data, err := a.bucket.Get(ctx, name)
	if err != nil || len(data) > 0 {
		return string(data), err
	}
	at, err := a.bucket.Modified(ctx, name)
	return fmt.Sprint(at.UnixNano()), err
}
