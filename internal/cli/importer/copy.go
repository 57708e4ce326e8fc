package importer

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/sys/secrets"
)

const (
	tablesAtOnce = 4
	segments     = 16 // of a table that has more than one page
	putsAtOnce   = 32 // in each segment
	// firstContact is how long a wrong endpoint is taken for one that is about to come back.
	firstContact = 5 * time.Second
)

// A Copy brings tables over from a running service, whose writers should have stopped. It only reads there.
type Copy struct {
	From, To    Caller
	Checkpoints string // a folder, with a file for each table that has been begun
	Budget      int64  // the write budget that a large table has while it is filled

	// These may be read while it runs.
	Counts
	Verified       atomic.Int64 // items
	SourceRefusals atomic.Int64
}

// An Outcome is what became of one table.
type Outcome struct {
	Table    string
	Items    int64
	Expiring int64    // of those, how many were too near their expiry to be verified
	Earlier  bool     // an earlier run had finished it, so this one did nothing
	Lost     []string `json:"-"` // what the target turned out not to take
}

func (c *Copy) source() Caller { return insistent{c.From, &c.SourceRefusals} }
func (c *Copy) target() Caller { return insistent{c.To, &c.Refusals} }

// Survey describes the source's tables, or all of them if none is named. It changes nothing.
func (c *Copy) Survey(ctx context.Context, names []string) (_ []*Table, err error) {
	first, cancel := context.WithTimeout(ctx, firstContact)
	defer cancel()
	if len(names) == 0 {
		err = call(first, c.source(), "ListTables", object{"Limit": 1}, new(object))
	} else {
		_, err = describe(first, c.source(), names[0])
	}
	if err == nil && len(names) == 0 {
		names, err = listTables(ctx, c.source())
	}
	if err != nil {
		return nil, fmt.Errorf("the source: %w", err)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	tables := make([]*Table, len(names))
	return tables, eachTable(names, func(i int) (err error) {
		tables[i], err = survey(ctx, c.source(), names[i])
		return err
	})
}

// eachTable works on a few at once. One's failure doesn't stop the others.
func eachTable(names []string, work func(i int) error) error {
	var all errgroup.Group
	all.SetLimit(tablesAtOnce)
	failures := make([]error, len(names))
	for i, name := range names {
		all.Go(func() error {
			if err := work(i); err != nil {
				failures[i] = fmt.Errorf("table %q: %w", name, err)
			}
			return nil
		})
	}
	return errors.Join(all.Wait(), errors.Join(failures...))
}

// Run makes the tables, and only once all are there fills and verifies each. It waits out refusals and outages at both ends.
// It reports each table as it is finished, one at a time.
func (c *Copy) Run(ctx context.Context, tables []*Table, finished func(Outcome)) error {
	if err := os.MkdirAll(c.Checkpoints, 0o700); err != nil {
		return err
	}
	copies, names := make([]*tableCopy, len(tables)), make([]string, len(tables))
	for i, t := range tables {
		copies[i], names[i] = &tableCopy{Copy: c, Table: t}, t.Name
	}
	if err := eachTable(names, func(i int) error { return copies[i].open(ctx) }); err != nil {
		return err
	}
	var reporting sync.Mutex
	return eachTable(names, func(i int) error {
		t := copies[i]
		earlier := t.saved.Finished
		if !earlier {
			if err := t.run(ctx); err != nil {
				return err
			}
		}
		reporting.Lock()
		defer reporting.Unlock()
		finished(Outcome{t.Name, t.saved.Items, t.saved.Expiring, earlier, t.rejected})
		return nil
	})
}

// A tableCopy is one table on its way.
type tableCopy struct {
	*Copy
	*Table
	rejected []string // see Outcome.Lost
	stopped  []string // the request IDs of unfinished copies into earlier tables

	mu    sync.Mutex // for saved, while the segments run
	saved copyProgress
}

// copyProgress is a table's checkpoint. Its file is named for the target's TableId, so a table that is made again starts afresh.
type copyProgress struct {
	Source, Target string // their TableIds
	// RequestID serves all the table's items, in every run: on another item an ID is another write.
	// So an attempt that a router serves late can't bring back an item that the application has since deleted.
	// It is made from the two TableIds, so that it survives the loss of this file.
	RequestID  string
	Rejections int       // how many runs an item has stopped. Each gives rejected items a further ID
	Asked      []billing // the last two that the copy has asked for, since the latest may not have been set. Any other is the operator's
	Billing    billing   // the target's own, which it gets back once it is full
	InForce    billing   // the same, with the cluster's default where it has no limit
	Budget     int64     // what a small table needs until then
	Cursors    []cursor
	// OwnIndexes are the global ones that the target has and the copy didn't add. They keep their budgets.
	OwnIndexes []string
	// Backfills has the budgets with which the copy has made each of the others.
	Backfills map[string]billing

	Items, Expiring    int64
	Verified, Finished bool
}

func (t *tableCopy) path(tableID string) string {
	return filepath.Join(t.Checkpoints, url.PathEscape(tableID)+".json")
}

func (t *tableCopy) save() error {
	data, _ := json.Marshal(t.saved)
	return secrets.WriteFile(t.path(t.saved.Target), data)
}

// open finds the table that an earlier run began, or else makes it. An empty one with the same schema will do, and keeps its budgets.
func (t *tableCopy) open(ctx context.Context) error {
	found, err := awaitActive(ctx, t.target(), t.Name)
	missing := client.IsType(err, "ResourceNotFoundException")
	if missing {
		if err = t.create(ctx, t.target()); err == nil {
			found, err = awaitActive(ctx, t.target(), t.Name)
		}
	}
	if err != nil {
		return err
	}
	if !found.equal(t.description.schema) || found.contradicts(t.description) {
		return errors.New("this cluster has a table of that name with other keys or indexes")
	}
	data, err := os.ReadFile(t.path(found.TableID))
	if errors.Is(err, fs.ErrNotExist) {
		return t.begin(ctx, found, missing)
	}
	if err == nil {
		err = json.Unmarshal(data, &t.saved)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", t.path(found.TableID), err)
	}
	if t.saved.Source != t.description.TableID {
		return errors.New("it was being copied from another table of that name: delete it here to start again")
	}
	t.Skipped.Add(t.saved.Items)
	return nil
}

func (t *tableCopy) begin(ctx context.Context, found description, made bool) error {
	if !made {
		errHasItems := errors.New("this cluster has a table of that name with items in it, which a copy would be mixed with. " +
			"If an earlier run began it, give that run's --checkpoint")
		err := scan(ctx, t.target(), t.Name, make([]cursor, 1), func(_ context.Context, _ int, items []json.RawMessage, _ cursor) error {
			if len(items) > 0 {
				return errHasItems
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	t.saved = copyProgress{Source: t.description.TableID, Target: found.TableID, Billing: found.billing(), InForce: found.inForce()}
	t.saved.RequestID = fmt.Sprintf("copy-%.16x", sha256.Sum256([]byte(t.saved.Source+"/"+t.saved.Target)))
	t.saved.Asked = []billing{t.saved.Billing}
	return t.save()
}

func (t *tableCopy) run(ctx context.Context) error {
	steps := []func(context.Context) error{t.measure, t.raiseBudgets, t.fill, t.noteOwnIndexes, t.verify, t.finish}
	if t.saved.Verified { // but either end may have been written since
		steps = []func(context.Context) error{t.raiseBudgets, t.verify, t.finish}
	}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// measure goes by the first page, since the sizes that DynamoDB reports can be six hours old.
// A budget brings partitions with it, so a small table gets only enough to be written in half a second.
func (t *tableCopy) measure(ctx context.Context) error {
	if t.saved.Cursors != nil {
		return nil
	}
	items, next, err := readPage(ctx, t.source(), t.Name, 0, 1, cursor{})
	if err != nil {
		return fmt.Errorf("the source: %w", err)
	}
	t.saved.Cursors = make([]cursor, segments)
	if next.Ended {
		t.saved.Cursors = make([]cursor, 1)
		for _, text := range items {
			t.saved.Budget += 2 * int64(item.WriteUnits(len(text))) * int64(1+len(t.description.LocalSecondaryIndexes))
		}
	}
	return t.save()
}

// raiseBudgets also allows for verifying, whose reads cost a quarter of the writes or less.
func (t *tableCopy) raiseBudgets(ctx context.Context) error {
	if err := t.noteOwnBilling(ctx); err != nil {
		return err
	}
	return t.setBilling(ctx, t.raised())
}

func (t *tableCopy) raised() billing {
	own, write := t.saved.InForce, t.fillBudget()
	return billing{own.OnDemand, max(own.Read, write/2), max(own.Write, write)}
}

// noteOwnBilling takes budgets that somebody else has set since the copy began for the target's own.
func (t *tableCopy) noteOwnBilling(ctx context.Context) error {
	found, err := t.stillThere(ctx)
	if err != nil || found.billing() == t.saved.Billing || slices.Contains(t.saved.Asked, found.billing()) {
		return err
	}
	if t.saved.Asked != nil { // or else release 0.3 has raised them, and recorded nothing
		t.saved.Billing, t.saved.InForce = found.billing(), found.inForce()
	}
	t.saved.Asked = []billing{found.billing()}
	return t.save()
}

func (t *tableCopy) fillBudget() int64 {
	if len(t.saved.Cursors) > 1 {
		return t.Budget
	}
	return min(t.saved.Budget, t.Budget)
}

func (t *tableCopy) setBilling(ctx context.Context, b billing) error {
	found, err := t.stillThere(ctx)
	if err != nil || found.billing() == b || found.inForce() == b {
		return err
	}
	t.saved.Asked = []billing{found.billing(), b}
	if err := t.save(); err != nil {
		return err
	}
	if err := call(ctx, t.target(), "UpdateTable", b.request(t.Name), nil); err != nil {
		return fmt.Errorf("setting its budgets to %d reads and %d writes a second: %w", b.Read, b.Write, err)
	}
	_, err = t.stillThere(ctx)
	return err
}

func (t *tableCopy) stillThere(ctx context.Context) (description, error) {
	found, err := awaitActive(ctx, t.target(), t.Name)
	if err == nil && found.TableID != t.saved.Target {
		err = errors.New("it was deleted and made again during the copy")
	}
	return found, err
}

// errChanged is for a copy that no repeat can mend: a key that has gone from the source is not known by name.
var errChanged = errors.New("stop whatever writes to it at either end, delete it in this cluster, and run the command again")

// findStopped looks for copies of the same source that never finished filling another table.
// A write names its table, so one of theirs that a router still holds can land in this one.
func (t *tableCopy) findStopped() error {
	files, err := os.ReadDir(t.Checkpoints)
	if err != nil {
		return err
	}
	for _, f := range files {
		if filepath.Ext(f.Name()) != ".json" {
			continue
		}
		data, err := os.ReadFile(filepath.Join(t.Checkpoints, f.Name()))
		if err != nil {
			return err
		}
		var other copyProgress
		ofThisSource := json.Unmarshal(data, &other) == nil && other.Source == t.saved.Source // the folder may hold other files
		if ofThisSource && other.Target != t.saved.Target && slices.ContainsFunc(other.Cursors, func(c cursor) bool { return !c.Ended }) {
			t.stopped = append(t.stopped, other.RequestID)
		}
	}
	return nil
}

func (t *tableCopy) fill(ctx context.Context) error {
	if err := t.findStopped(); err != nil {
		return fmt.Errorf("looking for unfinished copies: %w", err)
	}
	err := scan(ctx, t.source(), t.Name, slices.Clone(t.saved.Cursors), func(ctx context.Context, segment int, items []json.RawMessage, next cursor) error {
		puts, ctx := errgroup.WithContext(ctx)
		puts.SetLimit(putsAtOnce)
		for _, text := range items {
			puts.Go(func() error { return t.add(ctx, text) })
		}
		if err := puts.Wait(); err != nil {
			return fmt.Errorf("writing: %w", err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.saved.Cursors[segment] = next
		t.saved.Items += int64(len(items))
		return t.save()
	})
	if client.IsType(err, "IdempotentParameterMismatchException") {
		return fmt.Errorf("an item has changed since it was first copied: %w", errChanged)
	}
	if isInvalid(err) {
		t.saved.Rejections++
		return errors.Join(err, t.save())
	}
	return err
}

// add writes an item only where there is none, which a batch can't do. One that is there already is an earlier run's,
// or else somebody's newer write, and verifying tells those apart.
func (t *tableCopy) add(ctx context.Context, text json.RawMessage) error {
	in := object{
		"TableName": t.Name, "Item": text,
		"ConditionExpression": "attribute_not_exists(#key)", "ExpressionAttributeNames": object{"#key": t.description.KeySchema[0].AttributeName},
	}
	for _, id := range t.stopped { // any answer for the item makes a late write under that ID a repeat
		err := t.target().CallAs(ctx, id, client.Dynamo+"PutItem", in, nil)
		if err != nil && !isInvalid(err) && !client.IsType(err, "ConditionalCheckFailedException") && !client.IsType(err, "IdempotentParameterMismatchException") {
			return err
		}
	}
	err := t.target().CallAs(ctx, t.saved.RequestID, client.Dynamo+"PutItem", in, nil)
	for round := 1; isInvalid(err) && round <= t.saved.Rejections; round++ {
		err = t.target().CallAs(ctx, inRound(t.saved.RequestID, round), client.Dynamo+"PutItem", in, nil)
	}
	if err != nil && !client.IsType(err, "ConditionalCheckFailedException") {
		return err
	}
	t.Written.Add(1)
	return nil
}

// verify reads both tables afresh, and so also notices a source that has changed during the copy.
func (t *tableCopy) verify(ctx context.Context) error {
	began := time.Now()
	there, here := &digest{expiresBy: t.expiresBy, began: began}, &digest{expiresBy: t.expiresBy, began: began}
	both, reading := errgroup.WithContext(ctx)
	both.Go(func() error { return there.read(reading, t.source(), t.Name, len(t.saved.Cursors), new(atomic.Int64)) })
	both.Go(func() error { return here.read(reading, t.target(), t.Name, len(t.saved.Cursors), &t.Verified) })
	if err := both.Wait(); err != nil {
		return fmt.Errorf("verifying: %w", err)
	}
	ended := time.Now()
	want, _ := there.split(ended)
	got, expiring := here.split(ended)
	if got != want {
		return fmt.Errorf("the %d items here differ from the source's %d: %w", got.items, want.items, errChanged)
	}
	t.saved.Verified, t.saved.Items, t.saved.Expiring = true, got.items+expiring, expiring
	return t.save()
}

// addTagsAndProtection is for a table that was there before the copy. It keeps its own tags, and their values.
func (t *tableCopy) addTagsAndProtection(ctx context.Context) error {
	found, err := t.stillThere(ctx)
	if err != nil {
		return err
	}
	if err := t.addTags(ctx, found.TableArn); err != nil {
		return fmt.Errorf("tagging it: %w", err)
	}
	if !t.description.DeletionProtectionEnabled || found.DeletionProtectionEnabled {
		return nil
	}
	if err := call(ctx, t.target(), "UpdateTable", object{"TableName": t.Name, "DeletionProtectionEnabled": true}, nil); err != nil {
		return fmt.Errorf("turning on its deletion protection: %w", err)
	}
	_, err = t.stillThere(ctx)
	return err
}

// addTags sets them one by one, since some can't be set on a table that exists, and it may have no room for all.
func (t *tableCopy) addTags(ctx context.Context, arn string) error {
	if len(t.tags) == 0 {
		return nil
	}
	own, err := listTags(ctx, t.target(), arn)
	if err != nil {
		return err
	}
	for _, tag := range t.tags {
		if slices.ContainsFunc(own, func(other request.Tag) bool { return other.Key == tag.Key }) {
			continue
		}
		err := call(ctx, t.target(), "TagResource", object{"ResourceArn": arn, "Tags": []request.Tag{tag}}, nil)
		if client.IsType(err, "ValidationException") || client.IsType(err, "LimitExceededException") {
			t.rejected = append(t.rejected, fmt.Sprintf("the tag %q (%v)", tag.Key, err))
		} else if err != nil {
			return err
		}
		if _, err := t.stillThere(ctx); err != nil {
			return err
		}
	}
	return nil
}

// finish turns expiry on last, so that nothing was deleted here before it had been verified.
func (t *tableCopy) finish(ctx context.Context) error {
	if err := t.noteOwnBilling(ctx); err != nil {
		return err
	}
	for _, b := range []billing{t.saved.InForce, t.saved.Billing} { // merely removing a limit would lower no budget
		if err := t.setBilling(ctx, b); err != nil {
			return err
		}
	}
	if err := t.addIndexes(ctx); err != nil {
		return err
	}
	if err := t.addTagsAndProtection(ctx); err != nil {
		return err
	}
	if t.expiresBy != "" {
		attribute, err := timeToLive(ctx, t.target(), t.Name)
		if err == nil && attribute != t.expiresBy {
			on := object{"AttributeName": t.expiresBy, "Enabled": true}
			err = call(ctx, t.target(), "UpdateTimeToLive", object{"TableName": t.Name, "TimeToLiveSpecification": on}, nil)
		}
		if err != nil {
			return fmt.Errorf("turning on its time to live: %w", err)
		}
	}
	t.saved.Finished = true
	return t.save()
}
