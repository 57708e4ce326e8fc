package controller

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Tags that mean something to Heatsink.
const (
	ownTagPrefix  = "heatsink:"
	partitionsTag = ownTagPrefix + "partitions"
	reshapeTag    = ownTagPrefix + "reshape"
	// shareReadsTag lets one read answer many clients. Of 50,000 strong reads a second of one key, at a ceiling of 500, it served 99%
	// where 1.2% were served without it. It is off by default because the ceiling then no longer bounds a node's replies, a hot key
	// can use up the read budget, and 200 routers have not been measured on machines of their own. Turn it on for a table in which
	// crowds read the same few items, and budget for every reader. See journal/shared-reads.md.
	shareReadsTag = wire.ShareReadsTag
	// combineWritesTag lets the writes that wait for a hot key share a log entry. At a ceiling of 500, one item then takes 10,000 small
	// writes a second, where it takes 500 without. It is off by default because the ceiling then no longer bounds how many writes a
	// leader evaluates, and a hot key can use up the write budget. Turn it on for a table in which crowds write the same few keys,
	// and budget for every write. See journal/combined-writes.md.
	combineWritesTag = wire.CombineWritesTag
)

const (
	// MaxPartitions is the most that a table's budget or its tag may call for, with those of its global indexes.
	// A slip of the finger shouldn't be able to fill every node's memory.
	MaxPartitions = 10000
	// maxBudget keeps sums of units far from overflowing.
	maxBudget = 1 << 40
	// DynamoDB's limits.
	maxTags, maxTagKey, maxTagValue = 50, 128, 256
)

// numberTags has the most that each tag whose value is a number may be.
var numberTags = map[string]int{partitionsTag: MaxPartitions, wire.StreamShardsTag: MaxPartitions, wire.StreamHoursTag: maxStreamHours}

var validName = regexp.MustCompile(`^[\w.-]{3,255}$`)

// wellNamed reports whether the table has a name that a client may give, or is hidden and has the name that follows from one.
func wellNamed(t *wire.Table) bool {
	name, hidden := strings.CutSuffix(t.Name, wire.HiddenName("", t.IndexOf.GetDefinition().GetName()))
	return validName.MatchString(name) && hidden == t.Hidden() && (!hidden || validName.MatchString(t.IndexOf.Definition.GetName()))
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

// settings returns what the table's nodes must act on.
func (p Policy) settings(t *wire.Table) *wire.Settings {
	budgets, importer, expiresBy := p.budgets(t.Billing), wire.ImportFence(maps.Keys(t.Tags)), t.TtlAttribute
	if t.Closing {
		importer = xxhash.Sum64(t.Seed) | 1 // which no writer knows
	}
	if importer != 0 { // until then only its source says which items there are
		expiresBy = ""
	}
	return &wire.Settings{
		ReadBudget:    budgets.Reads,
		WriteBudget:   budgets.Writes,
		Warm:          warmth(t.Billing),
		Ceiling:       p.Ceiling,
		ReshapeOff:    t.Tags[reshapeTag] == "off",
		ShareReads:    t.Tags[shareReadsTag] == "on",
		CombineWrites: t.Tags[combineWritesTag] == "on",
		Indexed:       t.Indexed(),
		IndexOf:       t.IndexOf.GetTable(),
		Preparation:   t.Preparation,
		SplitBytes:    p.SplitBytes,
		TtlAttribute:  expiresBy,
		Importer:      importer,
		OpenedMs:      t.OpenedMs,
		Deleted:       t.Status == wire.Table_DELETING && !t.Closing,
		History:       historySettings(t),
		Restoring:     t.Restore != nil && t.Restore.Stage == wire.Restore_LOADING,
	}
}

// inForce reports whether the table's settings are those that meta and the flags call for.
func (p Policy) inForce(t *table, meta *wire.Table) bool {
	wanted := p.settings(meta)
	wanted.Version, wanted.Description = t.Settings.Version, t.Settings.Description
	wanted.ProtoReflect().SetUnknown(t.Settings.ProtoReflect().GetUnknown())
	return wanted.EqualVT(t.Settings)
}

// check returns what is wrong with a table as its owner has described it.
func (p Policy) check(t *wire.Table) error {
	switch b := t.Billing; {
	case !wellNamed(t):
		return invalid("a table's name must be 3 to 255 letters, digits or _.-")
	case t.PartitionKey.GetName() == "":
		return invalid("a table needs a partition key")
	case b == nil || !b.PayPerRequest && (b.ReadUnits == 0 || b.WriteUnits == 0):
		return invalid("a PROVISIONED table needs ReadCapacityUnits and WriteCapacityUnits of at least 1")
	case max(b.ReadUnits, b.WriteUnits, b.Warm.GetReads(), b.Warm.GetWrites()) > maxBudget:
		return status.Errorf(codes.ResourceExhausted, "a budget or a warm throughput may be at most %d units a second", maxBudget)
	case max(importTags(t), len(t.Tags)-importTags(t)) > maxTags: // an import's leave room for all that its source has
		return invalid("a table may have at most %d tags", maxTags)
	}
	for key, value := range t.Tags {
		if err := checkTag(key, value); err != nil {
			return err
		}
	}
	settings := p.settings(t)
	if needed := split.InitialPartitions(settings, 1); needed > MaxPartitions && (!settings.ReshapeOff || t.Tags[partitionsTag] == "") {
		what, units := "budgets", p.budgets(t.Billing)
		if settings.Warm != nil {
			what, units = "warm throughputs", settings.Warm
		}
		return status.Errorf(codes.ResourceExhausted,
			"%s of %d reads and %d writes a second need %d partitions at a ceiling of %d, and the limit is %d: lower them, or raise control's --ceiling",
			what, units.Reads, units.Writes, needed, p.Ceiling, MaxPartitions)
	}
	return checkIndexes(t)
}

func checkTag(key, value string) error {
	switch {
	case key == "" || utf8.RuneCountInString(key) > maxTagKey || utf8.RuneCountInString(value) > maxTagValue:
		return invalid("a tag needs a key of 1 to %d characters, and a value of at most %d", maxTagKey, maxTagValue)
	case numberTags[key] > 0:
		if n, err := strconv.Atoi(value); err != nil || n < 1 || n > numberTags[key] {
			return invalid("the tag %s must be a number from 1 to %d, not %q", key, numberTags[key], value)
		}
	case key == reshapeTag || key == shareReadsTag || key == combineWritesTag:
		if value != "on" && value != "off" {
			return invalid("the tag %s must be on or off, not %q", key, value)
		}
	case strings.HasPrefix(key, ownTagPrefix) && !wire.IsImportTag(key):
		return invalid("unknown tag %s: Heatsink's own are %s, %s, %s, %s, %s and %s",
			key, partitionsTag, reshapeTag, shareReadsTag, combineWritesTag, wire.StreamHoursTag, wire.StreamShardsTag)
	}
	return nil
}

func importTags(t *wire.Table) (n int) {
	for key := range t.Tags {
		if wire.IsImportTag(key) {
			n++
		}
	}
	return n
}

// requireForImport keeps an import from beginning while a router may ignore the table ID that its writes name.
// Control of release 0.4 rejects the tags too, so no import runs below that level, whichever build it meets.
func requireForImport(now time.Duration, levels *Levels, t *wire.Table) error {
	if importTags(t) == 0 {
		return nil
	}
	return levels.Require(now, level.Imports)
}

// noteOpening dates the change that opens an imported table to applications. Signatures are dated to the second, by SDKs that set their clocks to the second,
// so the date is two seconds early: otherwise the first writes would be refused. An import waits until its source's last write is older.
func noteOpening(was, meta *wire.Table, dateMs int64) {
	importing := func(t *wire.Table) bool {
		return slices.ContainsFunc(slices.Collect(maps.Keys(t.Tags)), func(key string) bool { return strings.HasPrefix(key, wire.ImportSourceTag) })
	}
	if importing(was) && !importing(meta) {
		meta.OpenedMs = dateMs - wire.OpeningQuiet.Milliseconds()
	}
}

// requireForEncryption keeps a table from claiming an encryption that nobody has said is there.
func (p Policy) requireForEncryption(now time.Duration, levels *Levels, asked bool) error {
	switch {
	case !asked:
		return nil
	case !p.EncryptedAtRest:
		return invalid("Heatsink doesn't encrypt data itself. It accepts SSESpecification once an operator has encrypted the disks and the store of backups, " +
			"and declared that with control's --encrypted-at-rest")
	}
	return levels.Require(now, level.Encryption)
}

// initialPartitions is for a table that has passed check.
func initialPartitions(t *wire.Table, settings *wire.Settings, bytes int64) int {
	// A table that is about to be filled starts with room to grow, or its first nodes would take all of it before it had split.
	forSize := min(int(2*uint64(bytes)/settings.SplitBytes)+1, MaxPartitions)
	switch n, err := strconv.Atoi(t.Tags[partitionsTag]); {
	case err != nil:
		return max(split.InitialPartitions(settings, 1), forSize)
	case settings.ReshapeOff:
		return n
	default:
		return max(n, forSize)
	}
}

// overtaken reports whether a setting has changed since the router read it to make the update, which would then undo that change.
func overtaken(update *wire.TableUpdate, meta *wire.Table) bool {
	return update.BillingWas != nil && !update.BillingWas.EqualVT(meta.Billing) ||
		update.TtlAttributeWas != nil && *update.TtlAttributeWas != meta.TtlAttribute
}

func apply(update *wire.TableUpdate, meta *wire.Table) {
	meta.Billing = cmp.Or(update.Billing, meta.Billing)
	// Time to live deletes expired items at no cost in units; what that saves was not measured. It is off by default, as in DynamoDB,
	// since only a table's owner knows which attribute is a date to delete by. Turn it on for items that go stale, such as a player's
	// login. See journal/time-to-live.md.
	if update.TtlAttribute != nil {
		meta.TtlAttribute = *update.TtlAttribute
	}
	// Deletion protection makes DeleteTable fail, which guards against a slip: a gain that was not measured. It is off by default, as
	// in DynamoDB, whose tools expect to delete what they create. Turn it on for any table whose loss would hurt. It has no journal
	// entry.
	if update.DeletionProtection != nil {
		meta.DeletionProtection = *update.DeletionProtection
	}
	if update.Encrypted != nil {
		meta.Encrypted = *update.Encrypted
	}
	if meta.Tags == nil {
		meta.Tags = map[string]string{}
	}
	maps.Copy(meta.Tags, update.SetTags)
	for _, key := range update.RemoveTags {
		delete(meta.Tags, key)
	}
}
