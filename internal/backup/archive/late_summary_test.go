package archive

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"testing"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/rpc/wire"
)

// A pausingBucket lets something happen just before each Put.
type pausingBucket struct {
	bucket.Bucket
	meanwhile func()
}

func (b pausingBucket) Put(ctx context.Context, name string, data []byte) error {
	b.meanwhile()
	return b.Bucket.Put(ctx, name, data)
}

// A control process is paused just before it writes a summary. Its successor publishes the backup, and later deletes it.
func TestADeposedPublisherBringsNoDeletedBackupBack(t *testing.T) {
	ctx := t.Context()
	successor, _, backup := begun(t)
	sealed, err := successor.Seal(ctx, backup, []*wire.BackupSegment{writeSegment(t, successor, 0, math.MaxUint64)})
	check(t, err)
	deposed := &Archive{pausingBucket{successor.bucket, func() {
		check(t, successor.Publish(ctx, sealed))
		check(t, successor.Delete(ctx, testName))
	}}}
	check(t, deposed.Publish(ctx, sealed))

	if back, err := successor.Summary(ctx, testName); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the deleted backup is %v, %v", back.GetStatus(), err)
	}
	if names, err := successor.List(ctx, ""); err != nil || len(names) > 0 {
		t.Errorf("the archive lists %v, %v", names, err)
	}
}

// D341. Both publish the one attempt that was sealed, so they agree on the summary and on which files to keep.
func TestADeposedPublisherHarmsNothingThatItsSuccessorHasPublished(t *testing.T) {
	ctx := t.Context()
	successor, _, backup := begun(t)
	writeSegment(t, successor, 0, math.MaxUint64) // an attempt that came to nothing
	sealed, err := successor.Seal(ctx, backup, []*wire.BackupSegment{writeSegment(t, successor, 0, math.MaxUint64)})
	check(t, err)
	deposed := &Archive{pausingBucket{successor.bucket, func() { check(t, successor.Publish(ctx, sealed)) }}}
	check(t, deposed.Publish(ctx, sealed))

	published, err := successor.Summary(ctx, testName)
	if check(t, err); !published.EqualVT(sealed) {
		t.Errorf("the backup is %v", published)
	}
	check(t, successor.Verify(ctx, published))
}
