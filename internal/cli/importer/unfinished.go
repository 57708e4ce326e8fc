package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
)

// A router may still hold a batch of an import that was stopped, and serve it over the application's later writes. It is made
// harmless by sending the same batch under the same ID. A checkpoint can be lost, so until an import has ended, the table
// has a tag whose key is unfinishedTag and the prefix of the import's IDs, and whose value is the export's digest.
const unfinishedTag = "heatsink-import:"

// announce tags the table, and takes on the batches of the export's other unfinished imports.
func (im *Import) announce(ctx context.Context, arn string, done *progress) error {
	tags, err := listTags(ctx, im.insistent(), arn)
	if err != nil {
		return fmt.Errorf("looking for unfinished imports: %w", err)
	}
	for _, tag := range tags {
		prefix, ok := strings.CutPrefix(tag.Key, unfinishedTag)
		if !ok || prefix == done.Prefix || slices.Contains(done.Covered, prefix) {
			continue
		}
		if tag.Value == nil || *tag.Value != done.Export {
			return fmt.Errorf("an import of another export into this table is unfinished. A router may still hold one of its batches, which would overwrite these items. "+
				"Let it finish, or once it has been stopped for 15 minutes, run: aws dynamodb untag-resource --resource-arn %s --tag-keys %q", arn, tag.Key)
		}
		done.Covered = append(done.Covered, prefix)
		clear(done.Written) // nothing says how far that one had come
	}
	if err := done.save(im.Checkpoint); err != nil {
		return err
	}
	err = call(ctx, im.insistent(), "TagResource", object{"ResourceArn": arn, "Tags": []request.Tag{{Key: unfinishedTag + done.Prefix, Value: &done.Export}}}, nil)
	if client.IsType(err, "ValidationException") || client.IsType(err, "LimitExceededException") { // it has no room for a tag
		return nil
	}
	return unlessDenied(err)
}

// withdraw removes the tags of the imports whose every batch has now been answered.
func (im *Import) withdraw(ctx context.Context, arn string, done *progress) error {
	keys := []string{unfinishedTag + done.Prefix}
	for _, prefix := range done.Covered {
		keys = append(keys, unfinishedTag+prefix)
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
