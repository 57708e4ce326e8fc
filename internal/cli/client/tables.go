package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/sys/wait"
)

const (
	statusPoll    = 50 * time.Millisecond
	maxLocateKeys = 1000 // the call's limit
)

type object = map[string]any

// A Table is what to create. Its partition key is the string attribute "pk".
type Table struct {
	Name                      string
	ReadBudget, WriteBudget   int
	Partitions                int  // to start with; zero follows from the budgets
	Fixed                     bool // no automatic splits or merges
	ShareReads, CombineWrites bool
	Stream                    bool   // with both images
	StreamShards              int    // zero follows from the budgets
	SortKey                   string // a number, if it has one
	Indexes                   []Index
}

// CreateTable creates the table and waits until it is active. One that already exists counts as created.
func (c *Client) CreateTable(ctx context.Context, t Table) error {
	tags := []object{}
	if t.Partitions > 0 {
		tags = append(tags, object{"Key": "heatsink:partitions", "Value": strconv.Itoa(t.Partitions)})
	}
	if t.Fixed {
		tags = append(tags, object{"Key": "heatsink:reshape", "Value": "off"})
	}
	if t.ShareReads {
		tags = append(tags, object{"Key": "heatsink:share-reads", "Value": "on"})
	}
	if t.CombineWrites {
		tags = append(tags, object{"Key": "heatsink:combine-writes", "Value": "on"})
	}
	if t.StreamShards > 0 {
		tags = append(tags, object{"Key": "heatsink:stream-shards", "Value": strconv.Itoa(t.StreamShards)})
	}
	in := object{
		"TableName":             t.Name,
		"AttributeDefinitions":  []object{{"AttributeName": "pk", "AttributeType": "S"}},
		"KeySchema":             []object{{"AttributeName": "pk", "KeyType": "HASH"}},
		"ProvisionedThroughput": object{"ReadCapacityUnits": t.ReadBudget, "WriteCapacityUnits": t.WriteBudget},
	}
	if len(tags) > 0 {
		in["Tags"] = tags
	}
	if t.Stream {
		in["StreamSpecification"] = object{"StreamEnabled": true, "StreamViewType": "NEW_AND_OLD_IMAGES"}
	}
	if t.SortKey != "" {
		in["AttributeDefinitions"] = append(in["AttributeDefinitions"].([]object), object{"AttributeName": t.SortKey, "AttributeType": "N"})
		in["KeySchema"] = append(in["KeySchema"].([]object), object{"AttributeName": t.SortKey, "KeyType": "RANGE"})
	}
	t.addIndexes(in)
	if err := c.Call(ctx, Dynamo+"CreateTable", in, nil); err != nil && !IsType(err, "ResourceInUseException") {
		return fmt.Errorf("creating table %s: %w", t.Name, err)
	}
	for {
		if status, err := c.TableStatus(ctx, t.Name); err != nil || status == "ACTIVE" {
			return err
		}
		wait.For(ctx, statusPoll)
	}
}

// DeleteTable deletes the table and waits until its name is free.
func (c *Client) DeleteTable(ctx context.Context, name string) error {
	err := c.Call(ctx, Dynamo+"DeleteTable", object{"TableName": name}, nil)
	for err == nil {
		wait.For(ctx, statusPoll)
		_, err = c.TableStatus(ctx, name)
	}
	if IsType(err, "ResourceNotFoundException") {
		return nil
	}
	return fmt.Errorf("deleting table %s: %w", name, err)
}

// TableStatus returns CREATING, ACTIVE, UPDATING or DELETING.
func (c *Client) TableStatus(ctx context.Context, name string) (string, error) {
	var out struct{ Table struct{ TableStatus string } }
	if err := c.Call(ctx, Dynamo+"DescribeTable", object{"TableName": name}, &out); err != nil {
		return "", fmt.Errorf("describing table %s: %w", name, err)
	}
	return out.Table.TableStatus, nil
}

// A Hash is a place in a table's hash space.
type Hash uint64

// UnmarshalText reads 16 hex digits.
func (h *Hash) UnmarshalText(text []byte) error {
	n, err := keyspace.Parse(string(text))
	*h = Hash(n)
	return err
}

// MarshalText is the inverse of UnmarshalText.
func (h Hash) MarshalText() ([]byte, error) { return []byte(keyspace.Format(uint64(h))), nil }

// A Partition is as DescribePartitions gives it.
type Partition struct {
	ID                  string `json:"Id"`
	FirstHash, LastHash Hash
	Leader              string
	Replicas            []string
	Healthy             bool
}

// Partitions returns the table's partitions, in hash order.
func (c *Client) Partitions(ctx context.Context, table string) ([]Partition, error) {
	var out struct{ Partitions []Partition }
	if err := c.Call(ctx, Operator+"DescribePartitions", About(table, object{}), &out); err != nil {
		return nil, fmt.Errorf("describing the partitions of %s: %w", table, err)
	}
	return out.Partitions, nil
}

// Hashes returns the hash of each key, of which there may be any number.
func (c *Client) Hashes(ctx context.Context, table string, keys []string) ([]Hash, error) {
	hashes := make([]Hash, 0, len(keys))
	for chunk := range slices.Chunk(keys, maxLocateKeys) {
		var out struct{ Locations []struct{ Hash Hash } }
		if err := c.Call(ctx, Operator+"LocateKeys", About(table, object{"Keys": typedKeys(chunk)}), &out); err != nil {
			return nil, fmt.Errorf("locating keys in %s: %w", table, err)
		}
		if len(out.Locations) != len(chunk) {
			return nil, fmt.Errorf("asked where %d keys of %s are, and got %d places", len(chunk), table, len(out.Locations))
		}
		for _, location := range out.Locations {
			hashes = append(hashes, location.Hash)
		}
	}
	return hashes, nil
}

// Split returns once one of the table's partitions starts at the hash.
func (c *Client) Split(ctx context.Context, table string, at Hash) error {
	return c.Call(ctx, Operator+"SplitPartition", About(table, object{"AtHash": at}), nil)
}

// Merge returns once none of the table's partitions starts at the hash.
func (c *Client) Merge(ctx context.Context, table string, at Hash) error {
	return c.Call(ctx, Operator+"MergePartitions", About(table, object{"AtHash": at}), nil)
}

// MaxAnnounced is how many keys an announcement can list.
const MaxAnnounced = 1000

// Announce prepares the table for an event that begins now, and waits until its keys have been spread.
func (c *Client) Announce(ctx context.Context, table string, keys []string, until time.Time) error {
	err := c.Call(ctx, Operator+"PrepareTable", object{"TableName": table, "Keys": typedKeys(keys), "Until": until.Unix()}, nil)
	for err == nil {
		var out struct{ Announcement struct{ Spreading bool } }
		if err = c.Call(ctx, Operator+"DescribePreparation", object{"TableName": table}, &out); !out.Announcement.Spreading {
			break
		}
		wait.For(ctx, statusPoll)
	}
	return err
}

func typedKeys(keys []string) []object {
	typed := make([]object, len(keys))
	for i, key := range keys {
		typed[i] = object{"pk": object{"S": key}}
	}
	return typed
}
