package importer

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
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
)

const (
	tablesAtOnce  = 4
	changesAtOnce = 128 // tables whose settings are read or changed
	segments      = 16  // of a table that has more than one page
	putsAtOnce    = 32  // in each segment
	// firstContact is how long a wrong endpoint is taken for one that is about to come back.
	firstContact = 5 * time.Second
)

// A Copy brings tables over from a running service, whose writers should have stopped. It only reads there.
type Copy struct {
	From        Caller
	Endpoint    string // From's, which stands in for the ID of a table that has none
	To          Target
	Checkpoints string // a folder, with a file for each table that has been begun
	Budget      int64  // the write budget that a large table has while it is filled
	// Stopped is a time by which the source's writers had stopped. No table opens within a few seconds of it.
	Stopped time.Time

	// These may be read while it runs.
	Counts
	Verified       atomic.Int64 // items
	SourceRefusals atomic.Int64
}

func (c *Copy) source() Caller { return insistent{c.From, &c.SourceRefusals} }

// Survey plans copies of the source's tables, or of all of them if none is named. It changes nothing.
// A table that it fails for has a nil plan.
func (c *Copy) Survey(ctx context.Context, names []string) (_ []*Plan, err error) {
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
	plans := make([]*Plan, len(names))
	return plans, eachTable(names, changesAtOnce, func(i int) (err error) {
		plans[i], err = survey(ctx, c.source(), names[i])
		return err
	})
}

// eachTable works on a few at once. One's failure doesn't stop the others.
func eachTable(names []string, atOnce int, work func(i int) error) error {
	var all errgroup.Group
	all.SetLimit(atOnce)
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
func (c *Copy) Run(ctx context.Context, plans []*Plan, finished func(Outcome)) error {
	if err := os.MkdirAll(c.Checkpoints, 0o700); err != nil {
		return err
	}
	copies, names := make([]*tableCopy, len(plans)), make([]string, len(plans))
	for i, p := range plans {
		names[i] = p.Name
	}
	refused := eachTable(names, tablesAtOnce, func(i int) error {
		t := c.of(plans[i])
		err := t.find(ctx)
		if err == nil {
			copies[i] = t
		}
		return err
	})
	// From another folder, the tables that earlier runs have finished look like anybody's. They mustn't hold up the rest.
	if refused != nil && !slices.ContainsFunc(copies, func(t *tableCopy) bool { return t != nil && t.stage == begun }) {
		return refused
	}
	copies, names = slices.DeleteFunc(copies, func(t *tableCopy) bool { return t == nil }), nil
	for _, t := range copies {
		names = append(names, t.Name)
	}
	if err := eachTable(names, tablesAtOnce, func(i int) error { return copies[i].create(ctx) }); err != nil {
		return errors.Join(refused, err)
	}
	var reporting sync.Mutex
	return errors.Join(refused, eachTable(names, tablesAtOnce, func(i int) error {
		if err := copies[i].run(ctx); err != nil {
			return err
		}
		reporting.Lock()
		defer reporting.Unlock()
		finished(copies[i].outcome())
		return nil
	}))
}

// A tableCopy is one table on its way.
type tableCopy struct {
	*Copy
	*destination
	mu sync.Mutex // for the checkpoint, while the segments run
}

func (c *Copy) of(p *Plan) *tableCopy {
	return &tableCopy{Copy: c, destination: &destination{
		Plan: p, to: insistentTarget{c.To, &c.Refusals}, digest: "table-" + c.identify(p), lastWritten: c.Stopped,
		checkpointPath: func(tableID, _ string) string { return filepath.Join(c.Checkpoints, url.PathEscape(tableID)+".json") },
	}}
}

// identify tells a source's table from all others, and from earlier ones of its name.
func (c *Copy) identify(p *Plan) string {
	d := p.description
	identity := []string{d.TableID, d.TableArn}
	if d.TableID == "" { // the protocol doesn't require one
		identity = append(identity, c.Endpoint, string(d.CreationDateTime))
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", identity)))
}

func (t *tableCopy) run(ctx context.Context) error {
	if t.stage == ended {
		t.Skipped.Add(t.saved.Items)
		if t.description.TableID != "" {
			return nil
		} else if err := t.verify(ctx, errMayBeInUse); err != nil {
			return fmt.Errorf("the source gives no TableId, so only its items could show that an earlier run has copied it: %w", err)
		}
		return nil
	}
	parts, budget, err := t.measure(ctx)
	if err != nil {
		return err
	}
	if err := t.begin(ctx, budget); err != nil {
		return err
	}
	if t.Skipped.Add(t.saved.Items); t.saved.Cursors == nil {
		t.saved.Cursors = make([]cursor, parts)
	}
	if err = t.copyItems(ctx); err == nil {
		err = t.verify(ctx, errChanged)
	}
	if err != nil {
		return t.claim.explain(ctx, err)
	}
	return t.finish(ctx)
}

// measure goes by the first page, since the sizes that DynamoDB reports can be six hours old.
func (t *tableCopy) measure(ctx context.Context) (parts int, budget int64, _ error) {
	items, next, err := readPage(ctx, t.source(), t.Name, 0, 1, cursor{})
	if err != nil {
		return 0, 0, fmt.Errorf("the source: %w", err)
	} else if !next.Ended {
		return segments, t.Budget, nil
	}
	var total int64
	for _, text := range items {
		total += int64(item.WriteUnits(len(text))) * int64(1+len(t.description.LocalSecondaryIndexes))
	}
	return 1, budgetToFill(total, t.Budget), nil
}

// errChanged is for a copy that no repeat can mend: a key that has gone from the source is not known by name.
var errChanged = errors.New("stop whatever writes to it at either end, delete it in this cluster, and run the command again")

var errMayBeInUse = errors.New("either the source is another table, or one of the two has been written to since. Nothing was changed")

func (t *tableCopy) copyItems(ctx context.Context) error {
	err := scan(ctx, t.source(), t.Name, slices.Clone(t.saved.Cursors), func(ctx context.Context, segment int, items []json.RawMessage, next cursor) error {
		puts, ctx := errgroup.WithContext(ctx)
		puts.SetLimit(putsAtOnce)
		for _, text := range items {
			puts.Go(func() error { return t.add(ctx, text) })
		}
		if err := puts.Wait(); err != nil {
			return fmt.Errorf("writing: %w", explainRejection(err))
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
	return err
}

// add writes an item only where there is none, which a batch can't do. One that is there already is an earlier run's,
// or else somebody's newer write, and verifying tells those apart.
//
// A scan has no positions that last, so one request ID serves every item: on another item it is another write.
func (t *tableCopy) add(ctx context.Context, text json.RawMessage) error {
	in := object{
		"TableName": t.Name, "Item": text,
		"ConditionExpression": "attribute_not_exists(#key)", "ExpressionAttributeNames": object{"#key": t.description.KeySchema[0].AttributeName},
	}
	err := insistent{t.claim, &t.Refusals}.CallAs(ctx, t.requestID(), client.Dynamo+"PutItem", in, nil)
	if err != nil && !client.IsType(err, "ConditionalCheckFailedException") {
		return err
	}
	t.Written.Add(1)
	return nil
}

// verify reads both tables afresh, and so also notices a source that has changed during the copy.
func (t *tableCopy) verify(ctx context.Context, advice error) error {
	began, parts := time.Now(), max(len(t.saved.Cursors), 1)
	there, here := &digest{expiresBy: t.expiresBy, began: began}, &digest{expiresBy: t.expiresBy, began: began}
	both, reading := errgroup.WithContext(ctx)
	both.Go(func() error { return there.read(reading, t.source(), t.Name, parts, new(atomic.Int64)) })
	both.Go(func() error { return here.read(reading, t.to, t.Name, parts, &t.Verified) })
	if err := both.Wait(); err != nil {
		return fmt.Errorf("verifying: %w", err)
	}
	now := time.Now()
	want, _ := there.split(now)
	got, expiring := here.split(now)
	if got != want {
		return fmt.Errorf("the %d items here differ from the source's %d: %w", got.items, want.items, advice)
	}
	t.saved.Items, t.saved.Expiring = got.items+expiring, expiring
	return nil
}
