package request

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
)

// ResumeAttribute holds a hash, in the LastEvaluatedKey of a Scan's page that has no item's key to give.
const ResumeAttribute = "heatsink:resume"

// restAttribute holds how much of its Limit a paginator's page has left to the next, in its LastEvaluatedKey.
const restAttribute = "heatsink:rest"

// A made-up partition key is the most digits that a number may have: a mark of 14 that is the table's own, a point, the hash, and a check.
const hashDigits, checkDigits = 20, 4

// ResumeKey returns a LastEvaluatedKey from which a Scan goes on at the hash.
//
// It says so twice. Some mappers keep only the table's key attributes, so those are made up to hold the hash too.
// Other clients round long numbers, so ResumeAttribute counts if it comes back.
func ResumeKey(hash uint64, schema item.Schema, seed keyspace.Seed) item.Item {
	key := item.Item{}.With(item.Attribute{Name: ResumeAttribute, Value: item.String(keyspace.Format(hash))})
	key = key.With(madeUp(schema.Partition, resumeText(hash, seed)))
	if schema.HasSort() {
		key = key.With(madeUp(schema.Sort, "0"))
	}
	return key
}

func madeUp(a item.KeyAttribute, text string) item.Attribute {
	value := item.String(text)
	switch a.Type {
	case item.N:
		value, _ = item.Number(text) // its digits are few enough
	case item.B:
		value = item.Binary([]byte(text))
	}
	return item.Attribute{Name: a.Name, Value: value}
}

// markOf depends on the table's secret, so no application's key is taken for a made-up one.
func markOf(seed keyspace.Seed) string {
	return strconv.FormatUint(1e13+seed.Hash([]byte(ResumeAttribute))%9e13, 10)
}

// resumeText has the mark as its whole part. That is small enough for JavaScript's SDK, which makes a BigInt of a larger number.
// And it is what remains if a client rounds the number or makes an integer of it, so that is noticed.
func resumeText(hash uint64, seed keyspace.Seed) string {
	check := seed.Hash(binary.BigEndian.AppendUint64([]byte(ResumeAttribute), hash))%1e3*10 + 1 // a fraction would lose a last zero
	return fmt.Sprintf("%s.%0*d%0*d", markOf(seed), hashDigits, hash, checkDigits, check)
}

// resumesAt reports whether the key is a ResumeKey, and returns its hash.
func resumesAt(key item.Item, schema item.Schema, seed keyspace.Seed) (hash uint64, ok bool, err error) {
	if resume := key.Get(ResumeAttribute); resume.Exists() && !schema.IsKey(ResumeAttribute) {
		hash, err = keyspace.Parse(resume.Text())
		return hash, true, err
	}
	value := key.Get(schema.Partition.Name)
	text := string(value.Bytes())
	if value.Type == item.N {
		text = value.Text()
	}
	mark, rest, _ := strings.Cut(text, ".")
	if mark != markOf(seed) {
		return 0, false, nil
	}
	hash, _ = strconv.ParseUint(rest[:min(len(rest), hashDigits)], 10, 64)
	if text != resumeText(hash, seed) {
		return 0, true, errors.New("it has been changed, as by rounding; pass LastEvaluatedKey back as it came")
	}
	return hash, true, nil
}

// WithRest returns a LastEvaluatedKey that gives the next Page this Rest.
func WithRest(key item.Item, rest uint32, schema item.Schema) item.Item {
	if schema.IsKey(restAttribute) {
		return key
	}
	return key.With(item.Attribute{Name: restAttribute, Value: item.String(strconv.Itoa(int(rest)))})
}

// cutRest undoes WithRest.
func cutRest(key item.Item, schema item.Schema) (item.Item, uint32, error) {
	value := key.Get(restAttribute)
	if !value.Exists() || schema.IsKey(restAttribute) {
		return key, 0, nil
	}
	rest, err := strconv.ParseUint(value.Text(), 10, 32)
	return key.With(item.Attribute{Name: restAttribute}), uint32(rest), err
}
