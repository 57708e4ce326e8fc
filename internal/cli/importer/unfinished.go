package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/sys/secrets"
)

// A router may still hold a batch of an import that was stopped, and serve it over the application's later writes. It is made
// harmless by sending the same batch under the same ID. A checkpoint can be lost, so until an import has ended, the table
// has a tag whose key is unfinishedTag and the prefix of the import's IDs, and whose value is the export's digest.
// If the table can't be given one, a file beside the checkpoint stands in for it.
const unfinishedTag = "heatsink-import:"

// announce tags the table, and takes on the batches of the export's other unfinished imports.
func (im *Import) announce(ctx context.Context, arn string, done *progress) error {
	tags, err := listTags(ctx, im.insistent(), arn)
	if err != nil {
		return fmt.Errorf("looking for unfinished imports: %w", err)
	}
	standIns, err := readStandIns(im.standInsPath(done))
	if err != nil {
		return err
	}
	for i, tag := range slices.Concat(tags, standIns) {
		prefix, ok := strings.CutPrefix(tag.Key, unfinishedTag)
		if !ok || prefix == done.Prefix || slices.Contains(done.Covered, prefix) {
			continue
		}
		if tag.Value == nil || *tag.Value != done.Export {
			remedy := fmt.Sprintf("run: aws dynamodb untag-resource --resource-arn %s --tag-keys %q", arn, tag.Key)
			if i >= len(tags) {
				remedy = "delete " + im.standInsPath(done)
			}
			return fmt.Errorf("an import of another export into this table is unfinished. A router may still hold one of its batches, which would overwrite these items. "+
				"Let it finish, or once it has been stopped for 15 minutes, %s", remedy)
		}
		done.Covered = append(done.Covered, prefix)
		clear(done.Written) // nothing says how far that one had come
	}
	if err := done.save(im.Checkpoint); err != nil {
		return err
	}
	own := request.Tag{Key: unfinishedTag + done.Prefix, Value: &done.Export}
	err = call(ctx, im.insistent(), "TagResource", object{"ResourceArn": arn, "Tags": []request.Tag{own}}, nil)
	noRoom := client.IsType(err, "ValidationException") || client.IsType(err, "LimitExceededException")
	if noRoom || client.IsType(err, "AccessDeniedException") {
		data, _ := json.Marshal(append(slices.DeleteFunc(standIns, func(tag request.Tag) bool { return tag.Key == own.Key }), own))
		return secrets.WriteFile(im.standInsPath(done), data)
	}
	return unlessDenied(err)
}

// standInsPath has the table's ID, so that an import with any other checkpoint in that folder finds it.
func (im *Import) standInsPath(done *progress) string {
	return filepath.Join(filepath.Dir(im.Checkpoint), ".heatsink-import-"+url.PathEscape(done.TableID))
}

func readStandIns(path string) (tags []request.Tag, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &tags)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; delete it once every import into the table has been stopped for 15 minutes", path, err)
	}
	return tags, nil
}

// withdraw removes the tags of the imports whose every batch has now been answered.
func (im *Import) withdraw(ctx context.Context, arn string, done *progress) error {
	keys := []string{unfinishedTag + done.Prefix}
	for _, prefix := range done.Covered {
		keys = append(keys, unfinishedTag+prefix)
	}
	if err := os.Remove(im.standInsPath(done)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return unlessDenied(call(ctx, im.insistent(), "UntagResource", object{"ResourceArn": arn, "TagKeys": keys}, nil))
}

// unlessDenied lets a key import that may write the table, but not tag it.
func unlessDenied(err error) error {
	if err == nil || client.IsType(err, "AccessDeniedException") {
		return nil
	}
	return fmt.Errorf("changing the tag that marks an unfinished import: %w", err)
}
