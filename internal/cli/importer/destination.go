package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// A destination is the table that an import makes and fills. From its creation until the import ends, it has a tag with its source's digest.
// No other table is written to, so nothing that a user has stored can be overwritten, or mixed with another source's items.
//
// The steps are find, create, begin, whatever writes the items through the claim, and finish.
type destination struct {
	*Plan
	to             Target                           // whose calls are insistent
	digest         string                           // of the source
	checkpointPath func(tableID, run string) string // the run is empty for that of an import which has ended
	follows        bool                             // its source is in use

	stage     stage
	table     description       // as it was last seen
	marks     map[string]string // its tags, as find saw them
	sourceTag string            // its key
	saved     checkpoint
	claim     *claim
	fill      int64    // the write budget until the end
	rejected  []string // see Outcome.Lost

	lastWritten time.Time // the source took the writes that the table has before then
}

// A stage is how far earlier runs have come.
type stage int

const (
	absent stage = iota
	begun
	ended
)

var errExists = errors.New("this cluster has a table of that name, and an import fills only a table that it has created")

// find sets the stage, and changes nothing. It fails for a table that isn't this import's.
func (d *destination) find(ctx context.Context) (err error) {
	if d.table, err = awaitActive(ctx, d.to, d.Name); client.IsType(err, "ResourceNotFoundException") {
		return nil
	} else if err != nil {
		return err
	}
	if d.marks, err = listTags(ctx, d.to, d.table.TableArn); err != nil {
		return err
	}
	if d.saved, err = readCheckpoint(d.checkpointPath(d.table.TableID, "")); err != nil {
		return err
	}
	switch sources := withPrefix(d.marks, wire.ImportSourceTag); {
	case len(sources) > 0 && d.marks[sources[0]] != d.digest:
		return errors.New("this cluster's table of that name has an unfinished import from another source, or one that differs in --follow: finish that one, or delete the table")
	case len(sources) > 0:
		d.stage, d.sourceTag = begun, sources[0]
	case d.saved.Finished && d.saved.TableID == d.table.TableID && d.saved.Source == d.digest:
		d.stage = ended
	default:
		return fmt.Errorf("%w. It isn't being imported, and no checkpoint here says that it came from this source. To import it, delete it first", errExists)
	}
	if !d.table.equal(d.description.schema) || d.stage == begun && !d.follows && d.table.contradicts(d.description) {
		return errors.New("an earlier run made the table with other keys or indexes: delete it to start again")
	}
	return nil
}

// create makes the table if it is absent, but without its global indexes and its time to live.
func (d *destination) create(ctx context.Context) error {
	if d.stage != absent {
		return nil
	}
	in, tag := d.creation(nil), sourceTag(d.digest)
	in["Tags"] = append(slices.Clone(d.tags), tag)
	var made struct{ TableDescription description }
	if err := call(ctx, d.to, "CreateTable", in, &made); client.IsType(err, "ResourceInUseException") {
		return errExists
	} else if client.IsType(err, "ValidationException") && strings.Contains(err.Error(), tag.Key) { // as one that it doesn't know
		return errors.New(`this cluster runs an earlier release: upgrade it, and run "heatsink upgrade --finish"`)
	} else if err != nil {
		return fmt.Errorf("creating the table: %w", err)
	}
	d.stage, d.table, d.sourceTag = begun, made.TableDescription, tag.Key
	return nil
}

// begin claims the table, and raises its budgets.
func (d *destination) begin(ctx context.Context, fill int64) error {
	if err := d.takeOver(ctx, fill); err != nil {
		return err
	}
	d.fill = fill
	return d.budgets().raise(ctx, forFilling(fill))
}

// takeOver claims the table for a run that may raise it to these write budgets. It leaves in saved what needn't be written again.
// The earlier runs' tags go last, so a kill at any step leaves a checkpoint whose tag is there.
func (d *destination) takeOver(ctx context.Context, fills ...int64) (err error) {
	if err := d.refresh(ctx); err != nil {
		return err
	}
	if d.claim, err = stake(ctx, d.to, d.table, d.sourceTag, fills); err != nil {
		return err
	}
	if err := d.refresh(ctx); err != nil { // after which no earlier run can write
		return err
	}
	if d.saved, err = d.checkpointOf(d.claim.earlier); err != nil {
		return err
	}
	d.saved.Run, d.saved.Finished = d.claim.run, false
	if err := d.save(); err != nil {
		return err
	}
	if err := d.claim.untag(ctx, d.claim.earlier...); err != nil {
		return err
	}
	d.claim.held = true
	return d.refresh(ctx)
}

// checkpointOf returns that of one of the runs whose tags the table has, or else a new one. While a run's tag is there, no later run has written.
func (d *destination) checkpointOf(runs []string) (checkpoint, error) {
	for _, run := range runs {
		if saved, err := readCheckpoint(d.checkpointPath(d.table.TableID, run)); err != nil || saved.TableID == d.table.TableID && saved.Run == run {
			return saved, err
		}
	}
	return checkpoint{TableID: d.table.TableID, Source: d.digest}, nil
}

func (d *destination) save() error {
	return d.saved.write(d.checkpointPath(d.saved.TableID, d.saved.Run))
}

// requestID is the same in every run, and no other table's.
func (d *destination) requestID() string { return "import/" + d.table.TableID }

// refresh waits until the table is ACTIVE.
func (d *destination) refresh(ctx context.Context) error {
	found, err := awaitActive(ctx, d.to, d.Name)
	if client.IsType(err, "ResourceNotFoundException") || err == nil && found.TableID != d.table.TableID {
		return errRemade
	} else if err == nil {
		d.table = found
	}
	return err
}

// change makes a call that changes the table, if that is still this run's.
func (d *destination) change(ctx context.Context, name string, in object) error {
	if err := d.claim.check(ctx, time.Now()); err != nil {
		return err
	}
	if err := call(ctx, d.to, name, in, nil); err != nil {
		return err
	}
	return d.refresh(ctx)
}

func (d *destination) budgets() *budgeted {
	return &budgeted{d.description.budgets, d.table.budgets, d.claim.fills, d.follows, func(ctx context.Context, b billing) (budgets, error) {
		err := d.change(ctx, "UpdateTable", b.request(d.Name))
		return d.table.budgets, err
	}}
}

func (d *destination) finish(ctx context.Context) error {
	if err := d.equip(ctx); err != nil {
		return err
	}
	return d.end(ctx)
}

// equip gives a full table the rest of its plan. Its items don't expire until the import has ended.
func (d *destination) equip(ctx context.Context) error {
	settle := func(ctx context.Context) error { return d.budgets().settle(ctx) }
	for _, step := range []func(context.Context) error{d.refresh, settle, d.addIndexes, d.addTags, d.protect, d.startExpiry} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// end opens the table to applications. It has none of its source's request IDs, so only their dates can tell it the retries of those writes.
func (d *destination) end(ctx context.Context) error {
	if !wait.For(ctx, time.Until(d.lastWritten.Add(lastWriteAge))) {
		return ctx.Err()
	}
	d.saved.Finished = true
	if err := d.saved.write(d.checkpointPath(d.table.TableID, "")); err != nil {
		return err
	}
	if err := d.claim.release(ctx); err != nil {
		return err
	}
	return d.refresh(ctx)
}

// unlessRejected notes a setting that the cluster won't take, since no later run could do better.
func (d *destination) unlessRejected(err error, what string) error {
	if client.IsType(err, "ValidationException") {
		d.rejected = append(d.rejected, fmt.Sprintf("%s (%v)", what, err))
	} else if err != nil {
		return fmt.Errorf("adding %s: %w", what, err)
	}
	return nil
}

// addTags and protect are for what the source has gained since an earlier run made the table.
func (d *destination) addTags(ctx context.Context) error {
	own, err := listTags(ctx, d.to, d.table.TableArn)
	for _, tag := range d.tags {
		if value, found := own[tag.Key]; err == nil && (!found || value != *tag.Value) {
			err = d.change(ctx, "TagResource", object{"ResourceArn": d.table.TableArn, "Tags": []request.Tag{tag}})
			err = d.unlessRejected(err, fmt.Sprintf("the tag %q", tag.Key))
		}
	}
	return err
}

// dropTags removes those that the source lacks, but not the import's own, or the one that closes a table.
func (d *destination) dropTags(ctx context.Context) error {
	own, err := listTags(ctx, d.to, d.table.TableArn)
	for _, tag := range d.tags {
		delete(own, tag.Key)
	}
	extra := slices.DeleteFunc(slices.Sorted(maps.Keys(own)), wire.IsImportTag)
	if err != nil || len(extra) == 0 || d.tagsUnread {
		return err
	}
	return d.change(ctx, "UntagResource", object{"ResourceArn": d.table.TableArn, "TagKeys": extra})
}

func (d *destination) protect(ctx context.Context) error {
	if !d.description.DeletionProtectionEnabled || d.table.DeletionProtectionEnabled {
		return nil
	}
	return d.change(ctx, "UpdateTable", object{"TableName": d.Name, "DeletionProtectionEnabled": true})
}

func (d *destination) startExpiry(ctx context.Context) error {
	if d.expiresBy == "" && (!d.follows || d.expiryUnread) {
		return nil
	}
	set := func(attribute string, enabled bool) error {
		return d.change(ctx, "UpdateTimeToLive", object{"TableName": d.Name, "TimeToLiveSpecification": object{"AttributeName": attribute, "Enabled": enabled}})
	}
	attribute, err := timeToLive(ctx, d.to, d.Name)
	if err == nil && attribute != d.expiresBy && attribute != "" && d.follows {
		err = set(attribute, false)
	}
	if err == nil && attribute != d.expiresBy && d.expiresBy != "" {
		err = set(d.expiresBy, true)
	}
	return d.unlessRejected(err, "its time to live")
}

// An Outcome is what became of one table.
type Outcome struct {
	Table                   string
	Items                   int64
	Expiring                int64 // of those, how many were too near their expiry to be verified
	ReadBudget, WriteBudget int64
	OrMore                  bool     // it is on demand, and a budget has no limit of its own
	Earlier                 bool     // an earlier run had finished it, so this one wrote nothing
	Lost                    []string `json:"-"` // what the cluster turned out not to take
}

func (d *destination) outcome() Outcome {
	budget := d.table.sure()
	limits := d.table.billing().Units
	return Outcome{d.Name, d.saved.Items, d.saved.Expiring, budget[reads], budget[writes], slices.Contains(limits[:], noLimit), d.stage == ended, d.rejected}
}

// explainRejection is for the error of a write. The table may repeat a rejection under the same request ID, even once its cause is gone.
func explainRejection(err error) error {
	if client.IsType(err, "ValidationException") || client.IsType(err, "ItemCollectionSizeLimitExceededException") {
		return fmt.Errorf("%w. Mend the cause, delete the table in this cluster, and run the command again", err)
	}
	return err
}
