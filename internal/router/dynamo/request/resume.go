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

// A made-up partition key is the most digits that a number may have: a mark that is the table's own, the hash, and a check.
const markDigits, hashDigits, checkDigits = 12, 20, 6

// ResumeKey returns a LastEvaluatedKey from which a Scan goes on at the hash.
//
// It says so twice. Some mappers keep only the table's key attributes, so those are made up to hold the hash too.
// Other clients round long numbers, so ResumeAttribute counts if it comes back.
func ResumeKey(hash uint64, schema item.Schema, seed keyspace.Seed) item.Item {
	key := item.Item{}.With(item.Attribute{Name: ResumeAttribute, Value: item.String(keyspace.Format(hash))})
	key = key.With(madeUp(schema.Partition, resumeDigits(hash, seed)))
	if schema.HasSort() {
		key = key.With(madeUp(schema.Sort, "0"))
	}
	return key
}

func madeUp(a item.KeyAttribute, digits string) item.Attribute {
	value := item.String(digits)
	switch a.Type {
	case item.N:
		// As a whole number, JavaScript's SDK would make a BigInt of it, which can't be written as JSON.
		value, _ = item.Number("0." + digits)
	case item.B:
		value = item.Binary([]byte(digits))
	}
	return item.Attribute{Name: a.Name, Value: value}
}

// resumeDigits depend on the table's secret, so no application's key is taken for a made-up one.
func resumeDigits(hash uint64, seed keyspace.Seed) string {
	mark := 1e11 + seed.Hash([]byte(ResumeAttribute))%9e11
	check := seed.Hash(binary.BigEndian.AppendUint64([]byte(ResumeAttribute), hash))%1e5*10 + 1 // a fraction would lose a last zero
	return fmt.Sprintf("%d%0*d%0*d", mark, hashDigits, hash, checkDigits, check)
}

// resumesAt reports whether the key is a ResumeKey, and returns its hash.
func resumesAt(key item.Item, schema item.Schema, seed keyspace.Seed) (hash uint64, ok bool, err error) {
	if resume := key.Get(ResumeAttribute); resume.Exists() && !schema.IsKey(ResumeAttribute) {
		hash, err = keyspace.Parse(resume.Text())
		return hash, true, err
	}
	value := key.Get(schema.Partition.Name)
	digits := string(value.Bytes())
	if value.Type == item.N {
		digits = strings.TrimPrefix(value.Text(), "0.")
	}
	// Only a fraction is rounded. A whole number or a text of another length may be an application's own.
	mayBeMadeUp := len(digits) == markDigits+hashDigits+checkDigits || value.Type == item.N && digits != value.Text()
	if !mayBeMadeUp || !strings.HasPrefix(digits, resumeDigits(0, seed)[:markDigits]) {
		return 0, false, nil
	}
	hash, _ = strconv.ParseUint(digits[markDigits:min(len(digits), markDigits+hashDigits)], 10, 64)
	if digits != resumeDigits(hash, seed) {
		return 0, true, errors.New("it has been changed, as by rounding; pass LastEvaluatedKey back as it came")
	}
	return hash, true, nil
}
