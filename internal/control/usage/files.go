package usage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// fileTimeout is how long a paused process can hold up a call for one file.
const fileTimeout = 5 * time.Second

var errLost = errors.New("every control process lacks a file of the usage ledger")

// Files are the folders of all control processes, this one's first.
type Files []wire.UsageFilesClient

// Own returns the folder as its own process calls it.
func (f *Folder) Own() wire.UsageFilesClient { return own{f} }

type own struct{ folder *Folder }

func (o own) PutUsageFile(ctx context.Context, put *wire.UsageContents, _ ...grpc.CallOption) (*wire.UsageFile, error) {
	return o.folder.PutUsageFile(ctx, put)
}

func (o own) GetUsageFile(ctx context.Context, file *wire.UsageFile, _ ...grpc.CallOption) (*wire.UsageContents, error) {
	return o.folder.GetUsageFile(ctx, file)
}

func (o own) KeepUsageFiles(ctx context.Context, index *wire.UsageIndex, _ ...grpc.CallOption) (*wire.UsageFileList, error) {
	return o.folder.KeepUsageFiles(ctx, index)
}

func (all Files) majority() int { return len(all)/2 + 1 }

type answer[T any] struct {
	value T
	err   error
}

// askEach calls the folders side by side. Each answers once, and its call goes on even if nobody waits.
func askEach[T any](ctx context.Context, folders Files, call func(context.Context, wire.UsageFilesClient) (T, error)) <-chan answer[T] {
	answers := make(chan answer[T], len(folders))
	for _, folder := range folders {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, fileTimeout)
			defer cancel()
			value, err := call(ctx, folder)
			answers <- answer[T]{value, err}
		}()
	}
	return answers
}

// put returns once a majority have the file.
func (all Files) put(ctx context.Context, put *wire.UsageContents) (failures error) {
	answers := askEach(ctx, all, func(ctx context.Context, folder wire.UsageFilesClient) (*wire.UsageFile, error) {
		return folder.PutUsageFile(ctx, put)
	})
	holders := 0
	for range all {
		if a := <-answers; a.err != nil {
			failures = errors.Join(failures, a.err)
		} else if holders++; holders == all.majority() {
			return nil
		}
	}
	return failures
}

// get returns nothing for no file. It fails with errLost only if waiting can't help: a process that is down may have the last copy.
func (all Files) get(ctx context.Context, file *wire.UsageFile) ([]byte, error) {
	if file == nil {
		return nil, nil
	}
	var failures error
	lacking := 0
	for _, folders := range []Files{all[:1], all[1:]} {
		answers := askEach(ctx, folders, func(ctx context.Context, folder wire.UsageFilesClient) (*wire.UsageContents, error) {
			return folder.GetUsageFile(ctx, file)
		})
		for range folders {
			a := <-answers
			if a.err == nil {
				return a.value.Contents, nil
			}
			if failures = errors.Join(failures, a.err); status.Code(a.err) == codes.NotFound {
				lacking++
			}
		}
	}
	if lacking == len(all) {
		return nil, fmt.Errorf("%w: %w", errLost, failures)
	}
	return nil, failures
}

// prune deletes what a committed index has superseded, and returns what each folder that answers lacks.
func (all Files) prune(ctx context.Context, index *wire.UsageIndex) map[wire.UsageFilesClient][]*wire.UsageFile {
	type lack struct {
		folder wire.UsageFilesClient
		files  []*wire.UsageFile
	}
	answers := askEach(ctx, all, func(ctx context.Context, folder wire.UsageFilesClient) (lack, error) {
		list, err := folder.KeepUsageFiles(ctx, index)
		return lack{folder, list.GetFiles()}, err
	})
	lacking := map[wire.UsageFilesClient][]*wire.UsageFile{}
	for range all {
		a := <-answers
		lacking[a.value.folder] = a.value.files
	}
	return lacking
}

// refill copies files to a folder, one at a time, until that fails to take one.
func (all Files) refill(ctx context.Context, folder wire.UsageFilesClient, files []*wire.UsageFile) {
	for _, file := range files {
		if contents, err := all.get(ctx, file); err == nil && (Files{folder}).put(ctx, &wire.UsageContents{File: file, Contents: contents}) != nil {
			return
		}
	}
}

// Fill copies to the folder whatever it lacks of an index's files. It fails unless it then has all that any other may have.
func (f *Folder) Fill(ctx context.Context, index *wire.UsageIndex, all Files) (failure error) {
	for _, period := range slices.Concat(index.GetDays(), index.GetHours()) {
		if period.File == nil || f.has(period.File) {
			continue
		}
		contents, err := all.get(ctx, period.File)
		if err == nil {
			_, err = f.PutUsageFile(ctx, &wire.UsageContents{File: period.File, Contents: contents})
		}
		if !errors.Is(err, errLost) {
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}
