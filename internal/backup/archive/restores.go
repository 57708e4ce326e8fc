package archive

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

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
	return a.bucket.Put(ctx, r.name(), nil)
}

// Withdraw says that it has ended.
func (a *Archive) Withdraw(ctx context.Context, r Restore) error {
	return a.bucket.Delete(ctx, r.name())
}

// Restores returns those of the wanted ones that have been announced since a date, by the store's clock.
func (a *Archive) Restores(ctx context.Context, since time.Time, wanted func(Restore) bool) (live []Restore, _ error) {
	found, err := a.bucket.List(ctx, restoresFolder)
	if err != nil {
		return nil, err
	}
	for name := range found {
		backup, job, _ := strings.Cut(strings.TrimPrefix(name, restoresFolder+"/"), ".")
		id, err := keyspace.Parse(job)
		r := Restore{backup, id}
		if err != nil || !wanted(r) {
			continue
		}
		switch at, err := a.bucket.Modified(ctx, name); {
		case errors.Is(err, fs.ErrNotExist): // it has just ended
		case err != nil:
			return nil, err
		case at.After(since):
			live = append(live, r)
		}
	}
	return live, nil
}
