package request

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"slices"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	maxPrefixes, maxListedKeys = 100, 1000
	// Every partition logs the prefixes whole. Of each listed key it logs only the hash, so those may be of any length.
	maxPrefixBytes = 16 << 10
	// lastSecond is in the year 9999.
	lastSecond = 253_402_300_799
	// The audit log has the keys themselves up to this size.
	maxAuditedKeyBytes = 64 << 10
)

// PrepareTable announces an event, or cancels the last announcement.
type PrepareTable struct {
	OnTable
	KeyPrefixes []*string
	Keys        []json.RawMessage
	From, Until *float64 // seconds since 1970
	Cancel      bool
}

// Check finds what is wrong whatever the table.
func (r *PrepareTable) Check() error {
	bytes := 0
	for _, prefix := range r.KeyPrefixes {
		if prefix == nil {
			return item.Invalid("KeyPrefixes must be strings")
		}
		bytes += len(*prefix)
	}
	named := len(r.KeyPrefixes)+len(r.Keys) > 0
	switch {
	case r.Cancel && (named || r.From != nil || r.Until != nil):
		return item.Invalid("Cancel takes no keys and no times")
	case r.Cancel:
		return nil
	case !named:
		return item.Invalid("Name the event's keys in KeyPrefixes or Keys, or set Cancel to withdraw the last announcement")
	case len(r.KeyPrefixes) > maxPrefixes || bytes > maxPrefixBytes:
		return item.Invalidf("KeyPrefixes may hold at most %d prefixes, of %d bytes in all", maxPrefixes, maxPrefixBytes)
	case len(r.Keys) > maxListedKeys:
		return item.Invalidf("Keys may hold at most %d keys", maxListedKeys)
	case r.Until == nil:
		return item.Invalid("The parameter 'Until' is required but was not present in the request")
	case *r.Until < 1 || *r.Until > lastSecond || r.From != nil && (*r.From < 0 || *r.From > lastSecond):
		return item.Invalid("From and Until must be dates, in seconds since 1970")
	case toMs(r.From) >= toMs(r.Until):
		return item.Invalid("Until must come after From")
	}
	return nil
}

func toMs(seconds *float64) int64 {
	if seconds == nil {
		return 0
	}
	return int64(*seconds * 1000)
}

// Build returns the update for this table.
func (r *PrepareTable) Build(table *wire.Table) (*wire.TableUpdate, error) {
	hashes, indexes, err := r.hashes(table)
	if err != nil {
		return nil, err
	}
	prefixes := make([][]byte, len(r.KeyPrefixes))
	for i, text := range r.KeyPrefixes {
		if prefixes[i], err = decodePrefix(wire.SchemaOf(table).Partition, *text); err != nil {
			return nil, err
		}
	}
	return &wire.TableUpdate{
		Name: table.Name, PreparedTable: table.Id, GlobalIndexes: indexes,
		Preparation: wire.NewPreparation(prefixes, hashes, toMs(r.From), toMs(r.Until)),
	}, nil
}

// hashes returns those of the listed keys in the table and in its global indexes. A key counts wherever it names the partition key's attribute.
func (r *PrepareTable) hashes(table *wire.Table) (own []uint64, update *wire.IndexUpdate, err error) {
	named := make([]item.Item, len(r.Keys))
	for i, text := range r.Keys {
		if named[i], err = item.ParseItem(text); err != nil {
			return nil, nil, err
		}
	}
	ofIndex := make([]bool, len(named))
	for _, g := range table.GlobalIndexes {
		schema, prepared := g.Definition.On(wire.SchemaOf(table)).Key, &wire.GlobalIndex{Definition: g.Definition}
		for i, attributes := range named {
			if attributes.Get(schema.Partition.Name).Exists() {
				hash, invalid := hashOf(table, schema, attributes)
				prepared.PreparedHashes, ofIndex[i], err = append(prepared.PreparedHashes, hash), true, cmp.Or(err, invalid)
			}
		}
		slices.Sort(prepared.PreparedHashes)
		prepared.PreparedHashes = slices.Compact(prepared.PreparedHashes)
		update = &wire.IndexUpdate{Prepare: append(update.GetPrepare(), prepared)}
	}
	schema := wire.SchemaOf(table)
	for i, attributes := range named {
		if !ofIndex[i] || attributes.Get(schema.Partition.Name).Exists() {
			hash, invalid := hashOf(table, schema, attributes)
			own, err = append(own, hash), cmp.Or(err, invalid)
		}
	}
	return own, update, err
}

func decodePrefix(key item.KeyAttribute, text string) ([]byte, error) {
	switch key.Type {
	case item.N:
		return nil, item.Invalidf("KeyPrefixes can't be used, since the partition key %s is a number: list the keys in Keys", key.Name)
	case item.B:
		prefix, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return nil, item.Invalidf("KeyPrefixes must be in base64, since the partition key %s is binary", key.Name)
		}
		return prefix, nil
	}
	return []byte(text), nil
}

// Prefixes returns those of the table's preparation as PrepareTable takes them.
func Prefixes(table *wire.Table) []string {
	texts := []string{}
	for _, prefix := range table.Preparation.GetPrefixes() {
		if wire.SchemaOf(table).Partition.Type == item.B {
			texts = append(texts, item.Binary(prefix).Text())
		} else {
			texts = append(texts, string(prefix))
		}
	}
	return texts
}

// Hashes returns those of some keys of a table. A sort key may be given, but has no say in where an item lives.
func Hashes(table *wire.Table, keys []json.RawMessage) ([]uint64, error) {
	hashes := make([]uint64, len(keys))
	for i, text := range keys {
		attributes, err := item.ParseItem(text)
		if err != nil {
			return nil, err
		}
		if hashes[i], err = hashOf(table, wire.SchemaOf(table), attributes); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

// hashOf is for a key of the table or of one of its global indexes, which share its seed.
func hashOf(table *wire.Table, schema item.Schema, attributes item.Item) (uint64, error) {
	key, err := item.Schema{Partition: schema.Partition}.KeyOfItem(attributes)
	return keyspace.Seed(table.Seed).Hash(key), err
}

// MarshalJSON is for the audit log. A thousand keys can take megabytes, and are then given by their number and their digest.
func (r *PrepareTable) MarshalJSON() ([]byte, error) {
	type plain PrepareTable
	keys, err := json.Marshal(r.Keys)
	if err != nil || len(keys) <= maxAuditedKeyBytes {
		return json.Marshal((*plain)(r))
	}
	digest := sha256.Sum256(keys)
	return json.Marshal(struct {
		*plain
		Keys       int
		KeysSHA256 string
	}{(*plain)(r), len(r.Keys), hex.EncodeToString(digest[:])})
}
