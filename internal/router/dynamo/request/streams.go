package request

import (
	"math"
	"strings"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const (
	// StreamRegion is that of streams' ARNs and records. The Kinesis Client Library takes only this, or one of AWS's own.
	StreamRegion = "ddblocal"
	streamInARN  = "/stream/"
)

// StreamLabel returns what tells a stream from its table's others. Labels sort by age.
func StreamLabel(s *wire.Stream) string {
	return time.UnixMilli(s.CreatedMs).UTC().Format("2006-01-02T15:04:05.000")
}

// StreamARN returns the name by which clients know a stream.
func StreamARN(table string, s *wire.Stream) string {
	return "arn:aws:dynamodb:" + StreamRegion + ":000000000000:table/" + table + streamInARN + StreamLabel(s)
}

func parseStreamARN(arn string) (table, label string, _ error) {
	resource, _ := nameInARN(arn)
	table, label, _ = strings.Cut(resource, streamInARN)
	if label == "" || checkTableName(table) != nil {
		return "", "", item.Invalid("Invalid StreamArn")
	}
	return table, label, nil
}

// A StreamSpecification says whether a table has a stream. Tools send one even to say that they want none.
type StreamSpecification struct {
	StreamEnabled  *bool
	StreamViewType string `json:",omitempty"`
}

// SpecificationOf returns that of an enabled stream.
func SpecificationOf(s *wire.Stream) StreamSpecification {
	return StreamSpecification{new(true), s.View.String()}
}

func (s *StreamSpecification) constrain(broken *violations) {
	if s != nil && s.StreamViewType != "" {
		broken.enum("streamSpecification.streamViewType", s.StreamViewType, []string{"OLD_IMAGE", "KEYS_ONLY", "NEW_AND_OLD_IMAGES", "NEW_IMAGE"})
	}
	if s != nil && s.StreamEnabled == nil {
		broken.missing("streamSpecification.streamEnabled")
	}
}

// check follows constrain.
func (s *StreamSpecification) check() error {
	switch change := s.change(); {
	case change == nil:
	case change.Enable && s.StreamViewType == "":
		return item.BadParameter("StreamViewType must be specified when StreamEnabled is true")
	case !change.Enable && s.StreamViewType != "":
		return item.BadParameter("Table is being created with a stream disabled, UpdateViewType should not be specified")
	}
	return nil
}

func (s *StreamSpecification) change() *wire.StreamChange {
	if s == nil || s.StreamEnabled == nil {
		return nil
	}
	return &wire.StreamChange{Enable: *s.StreamEnabled, View: wire.Stream_View(wire.Stream_View_value[s.StreamViewType])}
}

// OnStream is the part of a call that names a stream. Rights to a stream are those to its table.
type OnStream struct{ StreamArn string }

// Table returns the table's name.
func (r OnStream) Table() (string, error) {
	table, _, err := parseStreamARN(r.StreamArn)
	return table, err
}

// In returns the stream, or nil if the table has none with its label.
func (r OnStream) In(table *wire.Table) *wire.Stream {
	_, label, _ := parseStreamARN(r.StreamArn)
	for _, s := range table.GetStreams().GetAll() {
		if StreamLabel(s) == label {
			return s
		}
	}
	return nil
}

// limit returns a Limit's value, which is the most if it is left out.
func (v *violations) limit(given *int64, most int) int {
	if given == nil {
		return most
	}
	v.between("Limit", *given, 1, int64(most))
	return int(*given)
}

func (v *violations) shardID(param, id string) { v.length(param, id, len(id), 28, 65) }

// maxListed is DynamoDB's limit on a page of streams or of shards.
const maxListed = 100

// ListStreams is the call of that name.
type ListStreams struct {
	TableName, ExclusiveStartStreamArn *string
	Limit                              *int64
}

// A StreamListing is the page that ListStreams asks for.
type StreamListing struct {
	Table                  string // empty for all
	AfterTable, AfterLabel string
	Limit                  int
}

// Build returns the page that is asked for.
func (r *ListStreams) Build() (list StreamListing, err error) {
	if r.TableName != nil {
		if list.Table, err = tableName(*r.TableName); err != nil {
			return list, err
		}
	}
	if r.ExclusiveStartStreamArn != nil {
		if list.AfterTable, list.AfterLabel, err = parseStreamARN(*r.ExclusiveStartStreamArn); err != nil {
			return list, err
		}
	}
	var broken violations
	list.Limit = broken.limit(r.Limit, maxListed)
	return list, broken.err()
}

// DescribeStream is the call of that name.
type DescribeStream struct {
	OnStream
	ExclusiveStartShardId string
	Limit                 *int64
	ShardFilter           *struct{ Type, ShardId string }
}

// Check returns how many shards may be listed.
func (r *DescribeStream) Check() (limit int, _ error) {
	var broken violations
	if limit = broken.limit(r.Limit, maxListed); r.ExclusiveStartShardId != "" {
		broken.shardID("ExclusiveStartShardId", r.ExclusiveStartShardId)
	}
	if f := r.ShardFilter; f != nil {
		broken.enum("shardFilter.type", f.Type, []string{"CHILD_SHARDS"})
		broken.shardID("shardFilter.shardId", f.ShardId)
	}
	return limit, broken.err()
}

// The values of ShardIteratorType.
const (
	TrimHorizon   = "TRIM_HORIZON"
	Latest        = "LATEST"
	AtSequence    = "AT_SEQUENCE_NUMBER"
	AfterSequence = "AFTER_SEQUENCE_NUMBER"
	AtTimestamp   = "AT_TIMESTAMP"
)

// GetShardIterator is the call of that name.
type GetShardIterator struct {
	OnStream
	ShardId, ShardIteratorType string
	SequenceNumber             *string
	Timestamp                  *float64 // seconds since 1970
}

// Check finds what is wrong whatever the stream.
func (r *GetShardIterator) Check() error {
	var broken violations
	broken.shardID("ShardId", r.ShardId)
	broken.enum("ShardIteratorType", r.ShardIteratorType, []string{AfterSequence, Latest, AtSequence, TrimHorizon, AtTimestamp})
	if n := r.SequenceNumber; n != nil {
		broken.length("SequenceNumber", *n, len(*n), 21, 40)
	}
	switch kind := r.ShardIteratorType; {
	case len(broken) > 0:
		return broken.err()
	case (kind == AtSequence || kind == AfterSequence) != (r.SequenceNumber != nil):
		return item.Invalid("A SequenceNumber must be given with AT_SEQUENCE_NUMBER and AFTER_SEQUENCE_NUMBER, and with no other ShardIteratorType")
	case (kind == AtTimestamp) != (r.Timestamp != nil):
		return item.Invalid("A Timestamp must be given with AT_TIMESTAMP, and with no other ShardIteratorType")
	}
	return nil
}

// TimestampUs returns the Timestamp in microseconds, within bounds.
func (r *GetShardIterator) TimestampUs(most uint64) uint64 {
	return min(uint64(min(max(math.Round(*r.Timestamp*1e6), 0), float64(most))), most)
}

// GetRecords is the call of that name.
type GetRecords struct {
	ShardIterator string
	Limit         *int64
}

// Check returns how many records may be returned.
func (r *GetRecords) Check(most int) (limit int, _ error) {
	var broken violations
	broken.length("ShardIterator", r.ShardIterator, len(r.ShardIterator), 1, 2048)
	limit = broken.limit(r.Limit, most)
	return limit, broken.err()
}

// CheckTableName is for a name that has come in some other way than as a parameter.
func CheckTableName(name string) error { return checkTableName(name) }
