package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"iter"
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
	// recheckEvery paces a run's looks at its tags while its writes are refused.
	recheckEvery = time.Second
	// maxFills is how many runs' budgets fit in a tag's value.
	maxFills = 12
)

// A claim is one run's right to write to a table that is being imported.
//
// A run may be paused, and a router may hold its writes, for any length of time. So leaders decide whose writes are served. Control makes
// a fence of the table's tags (wire.ImportFence), every partition logs that, and the table is ACTIVE once all have. A run adds a tag of
// its own, which shuts out every earlier run, and then removes theirs. The import's end removes all, which lets in only applications.
type claim struct {
	to          Target // whose calls are insistent
	arn         string
	source, run string // the keys of the two tags
	fence       client.Fence
	earlier     []string // the runs whose tags it found
	held        bool     // their tags have been removed
	fills       []int64  // see budgeted.fills. A run's tag has them for its value

	mu      sync.Mutex
	checked time.Time // the last listing of the tags that had this run's fence was asked for then
}

var (
	errTakenOver = errors.New("another run of this import has taken the table over, or the table has been opened or salvaged, so this one has stopped")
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

func fenceOf(keys iter.Seq[string]) string { return strconv.FormatUint(wire.ImportFence(keys), 16) }

// stake adds a run's tag to a table that has the source's. The run can write once the earlier ones' are gone.
func stake(ctx context.Context, to Target, table description, source string, fills []int64) (*claim, error) {
	c := &claim{to: to, arn: table.TableArn, source: source, run: wire.ImportRunTag + rand.Text()}
	c.fence = client.Fence{TableID: table.TableID, Importer: fenceOf(slices.Values([]string{c.source, c.run}))}
	tags, err := listTags(ctx, to, c.arn)
	if err != nil {
		return nil, err
	}
	if err := c.tag(ctx, c.run, c.noteFills(tags, fills)); err != nil {
		return nil, err
	}
	if tags, err = listTags(ctx, to, c.arn); err != nil { // again, so that of two runs that begin at once, one at least sees the other
		return nil, err
	} else if _, unfinished := tags[source]; !unfinished {
		return nil, errors.Join(errTakenOver, c.untag(ctx, c.run))
	}
	c.earlier = slices.DeleteFunc(withPrefix(tags, wire.ImportRunTag), func(key string) bool { return key == c.run })
	return c, nil
}

// noteFills returns the value of this run's tag.
func (c *claim) noteFills(tags map[string]string, fills []int64) string {
	var words []string
	for _, run := range withPrefix(tags, wire.ImportRunTag) {
		words = append(words, strings.Fields(tags[run])...)
	}
	for _, fill := range fills {
		own := strconv.FormatInt(fill, 10)
		words = append(slices.DeleteFunc(words, func(word string) bool { return word == own }), own)
	}
	words = words[max(0, len(words)-maxFills):]
	for _, word := range words {
		if n, err := strconv.ParseInt(word, 10, 64); err == nil {
			c.fills = append(c.fills, n)
		}
	}
	return strings.Join(words, " ")
}

func (c *claim) tag(ctx context.Context, key, value string) error {
	return call(ctx, c.to, "TagResource", object{"ResourceArn": c.arn, "Tags": []request.Tag{{Key: key, Value: &value}}}, nil)
}

func (c *claim) untag(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return call(ctx, c.to, "UntagResource", object{"ResourceArn": c.arn, "TagKeys": keys}, nil)
}

// check looks at the tags again, unless it has done so since the given time.
func (c *claim) check(ctx context.Context, since time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.checked.After(since) {
		return nil
	}
	asked := time.Now()
	tags, err := listTags(ctx, c.to, c.arn)
	if client.IsType(err, "ResourceNotFoundException") {
		return errRemade
	} else if err != nil {
		return err
	} else if fenceOf(maps.Keys(tags)) != c.fence.Importer {
		return errTakenOver
	}
	c.checked = asked
	return nil
}

// CallAs makes the claim the Caller for writes of items.
func (c *claim) CallAs(ctx context.Context, id, target string, in, out any) error {
	err := c.to.CallUnder(ctx, c.fence, id, target, in, out)
	if client.IsType(err, "ResourceNotFoundException") {
		return errRemade
	} else if client.IsType(err, "ServiceUnavailable") {
		return cmp.Or(c.check(ctx, time.Now().Add(-recheckEvery)), err)
	}
	return err
}

// explain is for an error in filling the table, which may advise deleting it. A run that has lost its claim
// must not say that: another may have ended the import, and the table may be in use.
func (c *claim) explain(ctx context.Context, err error) error {
	if errors.Is(err, errRemade) {
		return errRemade
	} else if !c.held {
		return err
	}
	return cmp.Or(c.check(ctx, time.Now()), err)
}

// release ends the import. A run that began just then is shut out with all the others.
func (c *claim) release(ctx context.Context) error {
	if err := c.check(ctx, time.Now()); err != nil {
		return err
	}
	return c.untag(ctx, c.source, c.run, wire.StandbyTag)
}
