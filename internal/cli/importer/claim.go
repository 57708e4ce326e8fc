package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

const (
	// leaseTime must stay well under the 10 minutes by which attempts of one write may be apart (latecopy.RetrySpanMs).
	// The rest allows for the clocks of two runs' machines.
	leaseTime = 2 * time.Minute
	// maxFills is how many runs' budgets fit in a tag's value.
	maxFills = 12
)

// A claim is one run's right to write to a table that is being imported.
//
// A router may hold a write of a run that was stopped, and serve it over the application's later ones. That is harmless if the table has
// answered the same write, signed at most 10 minutes earlier: it is then a repeat, or is rejected by its date. Every run gives an item
// the same request ID, but IDs are forgotten. So the run that ends the import must have sent each item after any other run could:
//
//   - A run adds its own tag, and removes those of other runs.
//   - It signs no write more than leaseTime after it has last seen its tag.
//   - It goes on from a checkpoint only if that is of the one run whose tag it has found. Otherwise it sends every item again.
type claim struct {
	to           Target // whose calls are insistent
	arn, tableID string
	source, run  string  // the keys of the two tags
	earlier      string  // the run before this one, if there was exactly one
	fills        []int64 // see budgeted.fills. A run's tag has them for its value

	mu      sync.Mutex
	checked time.Time // the last listing of the tags that had this run's was asked for then
}

var (
	errTakenOver = errors.New("another run of this import has taken the table over, or its tags were removed, so this one has stopped")
	errRemade    = errors.New("the table was deleted during the import")
)

// sourceTag has a key of its own for each table, so that a late removal can't hit the next table of the same name.
func sourceTag(digest string) request.Tag {
	return request.Tag{Key: wire.ImportSourceTag + rand.Text(), Value: &digest}
}

// withPrefix returns the keys that have it, in order.
func withPrefix(tags map[string]string, prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(tags)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// takeOver claims a table that has the source's tag.
func takeOver(ctx context.Context, to Target, table description, source string, fill int64) (*claim, error) {
	c := &claim{to: to, arn: table.TableArn, tableID: table.TableID, source: source, run: wire.ImportRunTag + rand.Text()}
	tags, err := listTags(ctx, to, c.arn)
	if err != nil {
		return nil, err
	}
	if err := call(ctx, to, "TagResource", object{"ResourceArn": c.arn, "Tags": []request.Tag{{Key: c.run, Value: new(c.noteFills(tags, fill))}}}, nil); err != nil {
		return nil, err
	}
	if tags, err = listTags(ctx, to, c.arn); err != nil { // again, so that of two runs that begin at once, one at least sees the other
		return nil, err
	} else if _, unfinished := tags[source]; !unfinished {
		return nil, errors.Join(errTakenOver, c.untag(ctx, c.run))
	}
	others := slices.DeleteFunc(withPrefix(tags, wire.ImportRunTag), func(key string) bool { return key == c.run })
	if len(others) == 1 {
		c.earlier = others[0]
	}
	return c, c.untag(ctx, others...)
}

// noteFills returns the value of this run's tag.
func (c *claim) noteFills(tags map[string]string, fill int64) string {
	var words []string
	for _, run := range withPrefix(tags, wire.ImportRunTag) {
		words = append(words, strings.Fields(tags[run])...)
	}
	own := strconv.FormatInt(fill, 10)
	words = append(slices.DeleteFunc(words, func(word string) bool { return word == own }), own)
	words = words[max(0, len(words)-maxFills):]
	for _, word := range words {
		if n, err := strconv.ParseInt(word, 10, 64); err == nil {
			c.fills = append(c.fills, n)
		}
	}
	return strings.Join(words, " ")
}

func (c *claim) untag(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return call(ctx, c.to, "UntagResource", object{"ResourceArn": c.arn, "TagKeys": keys}, nil)
}

// lease looks for the run's tags again, unless it has done so since the given time.
func (c *claim) lease(ctx context.Context, since time.Time) (client.Lease, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.checked.After(since) {
		asked := time.Now()
		tags, err := listTags(ctx, c.to, c.arn)
		if err != nil {
			return client.Lease{}, err
		}
		_, unfinished := tags[c.source]
		if _, ours := tags[c.run]; !ours || !unfinished {
			return client.Lease{}, errTakenOver
		}
		c.checked = asked
	}
	return client.Lease{TableID: c.tableID, Until: c.checked.Add(leaseTime)}, nil
}

// CallAs makes the claim the Caller for writes of items.
func (c *claim) CallAs(ctx context.Context, id, target string, in, out any) error {
	for since := time.Now().Add(-leaseTime / 2); ; since = time.Now() {
		lease, err := c.lease(ctx, since)
		if err == nil {
			err = c.to.CallUnder(ctx, lease, id, target, in, out)
		}
		if client.IsType(err, "ResourceNotFoundException") {
			return errRemade
		} else if !errors.Is(err, client.ErrLeaseEnded) {
			return err
		}
	}
}

// explain is for an error in filling the table, which may advise deleting it. A run that has lost its claim
// must not say that: another may have ended the import, and the table may be in use.
func (c *claim) explain(ctx context.Context, err error) error {
	_, lost := c.lease(ctx, time.Now())
	if client.IsType(lost, "ResourceNotFoundException") {
		return errRemade
	} else if lost != nil && !errors.Is(err, errRemade) {
		return lost
	}
	return err
}

// release ends the import. A run that began just then has either found the source's tag gone, or is found here.
func (c *claim) release(ctx context.Context) error {
	if _, err := c.lease(ctx, time.Now()); err != nil {
		return err
	}
	if err := c.untag(ctx, c.source, c.run); err != nil {
		return err
	}
	tags, err := listTags(ctx, c.to, c.arn)
	if others := withPrefix(tags, wire.ImportRunTag); len(others) > 0 {
		return fmt.Errorf("the table is complete, but another run of this import has just begun, and has tagged it %s. "+
			"Write nothing to the table until that run has been stopped for 15 minutes", others[0])
	}
	return err
}
