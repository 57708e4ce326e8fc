package importer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/sys/wait"
)

// budgetPatience is how long an item that is too large for its table's budget waits for that to be raised.
const budgetPatience = 2 * time.Minute

// entries returns the writes that make the changes.
func (c changes) entries(schema item.Schema) (entries []entry) {
	for key, text := range c {
		w := writeRequest{PutRequest: put{Item: text}}
		if text == nil {
			w.DeleteRequest = &deletion{keyText(schema, key)}
		}
		entries = append(entries, entry{writeRequest: w})
	}
	return entries
}

func keyText(schema item.Schema, key string) json.RawMessage {
	return schema.Attributes(item.Key(key)).AppendJSON(nil)
}

// write returns once the changes have been made.
func (t *follower) write(ctx context.Context, c changes) error {
	if len(c) == 0 {
		return nil
	}
	defer time.AfterFunc(slowWrite, func() { wait.Wake(t.pressed) }).Stop()
	err := inBatches(ctx, c.entries(t.schema), func(ctx context.Context, batch []entry) error { return t.force(ctx, rand.Text(), batch) })
	if client.IsType(err, "ValidationException") {
		return fmt.Errorf("this cluster has rejected an item: %w", err)
	}
	return err
}

// force writes a batch, and has any setting give way that would keep it out: the source has stored these items.
// An index that one doesn't fit is deleted. If the source has it, it is made again, and its backfill leaves that item out as the source's did.
//
// Each item keeps the request ID until it has been answered, so a late copy of it is a repeat.
func (t *follower) force(ctx context.Context, id string, batch []entry) error {
	for began, dropped := time.Now(), ""; ; {
		err := t.job.writeBatch(ctx, t.claim, t.name, id, batch)
		failure, _ := errors.AsType[*client.Error](err)
		switch misfit := t.indexBlamed(failure); {
		case failure != nil && failure.Outcome.OverLimit() && time.Since(began) < budgetPatience:
			wait.Wake(t.pressed)
		case misfit == "":
			return err
		case len(batch) > 1:
			for i := range batch {
				if err := t.force(ctx, id, batch[i:i+1]); err != nil {
					return err
				}
			}
			return nil
		case misfit == dropped: // the table remembers the rejection, and so gives it to a late copy too
			id, dropped = rand.Text(), ""
		default:
			t.job.note(t.name, fmt.Sprintf("an item doesn't fit the index %q, so that is being deleted here. It is made again if the source has it", misfit))
			if err := dropIndex(ctx, t.claim, t.name, misfit); err != nil {
				return err
			}
			dropped = misfit
			wait.Wake(t.pressed)
		}
		if !wait.For(ctx, statusPoll) {
			return ctx.Err()
		}
	}
}

var indexInMessage = regexp.MustCompile(`IndexName: ([\w.-]+)`)

// indexBlamed returns the global index for whose sake a write was rejected, if any.
func (t *follower) indexBlamed(failure *client.Error) string {
	if failure == nil || failure.Type != "ValidationException" {
		return ""
	}
	found := indexInMessage.FindStringSubmatch(failure.Message)
	if found == nil || slices.ContainsFunc(t.first.description.LocalSecondaryIndexes, func(l indexDefinition) bool { return l.IndexName == found[1] }) {
		return ""
	}
	return found[1]
}
