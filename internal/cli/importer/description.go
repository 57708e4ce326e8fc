package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/sys/wait"
)

const statusPoll = 50 * time.Millisecond

type object = map[string]any

func call(ctx context.Context, c Caller, name string, in, out any) error {
	return c.CallAs(ctx, rand.Text(), client.Dynamo+name, in, out)
}

// A description is what DescribeTable says. A member that has no field here is named as lost: see unknownMembers.
type description struct {
	schema
	budgets
	TableID, TableArn, TableStatus string
	CreationDateTime               json.RawMessage // a number in the protocol, and text from the AWS CLI
	DeletionProtectionEnabled      bool
	BillingModeSummary             struct{ BillingMode string }
	GlobalSecondaryIndexes         []globalIndex

	LatestStreamArn string

	// A copy has none of these.
	Replicas            []struct{}
	StreamSpecification struct {
		StreamEnabled  bool
		StreamViewType string
	}
	SSEDescription    struct{ Status string }
	TableClassSummary struct{ TableClass string }
}

// A schema is what can't change once a table has been made.
type schema struct {
	KeySchema             []request.KeySchemaElement
	AttributeDefinitions  []request.AttributeDefinition
	LocalSecondaryIndexes []indexDefinition
}

type indexDefinition struct {
	IndexName  string
	KeySchema  []request.KeySchemaElement
	Projection struct {
		ProjectionType   string
		NonKeyAttributes []string `json:",omitempty"`
	}
}

type globalIndex struct {
	indexDefinition
	budgets
	IndexStatus string
}

func (i indexDefinition) normal() indexDefinition {
	i.Projection.NonKeyAttributes = slices.Sorted(slices.Values(i.Projection.NonKeyAttributes))
	return i
}

// normal drops the attributes that only global indexes use, and sorts what may come in any order.
func (s schema) normal() (n schema) {
	n.KeySchema = s.KeySchema
	keys := s.KeySchema
	for _, i := range s.LocalSecondaryIndexes {
		n.LocalSecondaryIndexes, keys = append(n.LocalSecondaryIndexes, i.normal()), slices.Concat(keys, i.KeySchema)
	}
	n.AttributeDefinitions = s.attributesOf(keys)
	slices.SortFunc(n.AttributeDefinitions, func(a, b request.AttributeDefinition) int { return cmp.Compare(a.AttributeName, b.AttributeName) })
	slices.SortFunc(n.LocalSecondaryIndexes, func(a, b indexDefinition) int { return cmp.Compare(a.IndexName, b.IndexName) })
	return n
}

func (s schema) equal(other schema) bool { return reflect.DeepEqual(s.normal(), other.normal()) }

// attributesOf returns the definitions of a key's attributes, in its order.
func (s schema) attributesOf(key []request.KeySchemaElement) (definitions []request.AttributeDefinition) {
	for _, k := range key {
		for _, d := range s.AttributeDefinitions {
			if d.AttributeName == k.AttributeName && !slices.Contains(definitions, d) {
				definitions = append(definitions, d)
			}
		}
	}
	return definitions
}

// globalIndex returns the one of this name, or nil.
func (d description) globalIndex(name string) *globalIndex {
	for i, g := range d.GlobalSecondaryIndexes {
		if g.IndexName == name {
			return &d.GlobalSecondaryIndexes[i]
		}
	}
	return nil
}

// contradicts reports whether a global index of one table has another definition in the other.
func (d description) contradicts(other description) bool {
	return slices.ContainsFunc(d.GlobalSecondaryIndexes, func(g globalIndex) bool {
		return other.globalIndex(g.IndexName) != nil && !other.hasIndex(d, g)
	})
}

// hasIndex reports whether it has one that is defined just like the other table's.
func (d description) hasIndex(other description, g globalIndex) bool {
	twin := d.globalIndex(g.IndexName)
	return twin != nil && reflect.DeepEqual(g.normal(), twin.normal()) && slices.Equal(d.attributesOf(g.KeySchema), other.attributesOf(g.KeySchema))
}

func describe(ctx context.Context, c Caller, table string) (description, error) {
	var found struct{ Table description }
	err := call(ctx, c, "DescribeTable", object{"TableName": table}, &found)
	return found.Table, err
}

func awaitActive(ctx context.Context, c Caller, table string) (description, error) {
	for {
		d, err := describe(ctx, c, table)
		if err != nil || d.TableStatus == "ACTIVE" {
			return d, err
		}
		wait.For(ctx, statusPoll)
	}
}

// timeToLive returns the attribute by which a table's items expire, if any.
func timeToLive(ctx context.Context, c Caller, table string) (string, error) {
	var out struct {
		TimeToLiveDescription struct{ TimeToLiveStatus, AttributeName string }
	}
	err := call(ctx, c, "DescribeTimeToLive", object{"TableName": table}, &out)
	if !strings.HasPrefix(out.TimeToLiveDescription.TimeToLiveStatus, "ENABL") {
		return "", err
	}
	return out.TimeToLiveDescription.AttributeName, err
}

// listTags returns values by their keys.
func listTags(ctx context.Context, from Caller, arn string) (map[string]string, error) {
	tags := map[string]string{}
	for in := (object{"ResourceArn": arn}); ; {
		var page struct {
			Tags      []struct{ Key, Value string }
			NextToken string
		}
		err := call(ctx, from, "ListTagsOfResource", in, &page)
		for _, tag := range page.Tags {
			tags[tag.Key] = tag.Value
		}
		if err != nil || page.NextToken == "" {
			return tags, err
		}
		in["NextToken"] = page.NextToken
	}
}

func listTables(ctx context.Context, from Caller) (names []string, _ error) {
	for in := (object{}); ; {
		var page struct {
			TableNames             []string
			LastEvaluatedTableName string
		}
		err := call(ctx, from, "ListTables", in, &page)
		if names = append(names, page.TableNames...); err != nil || page.LastEvaluatedTableName == "" {
			return names, err
		}
		in["ExclusiveStartTableName"] = page.LastEvaluatedTableName
	}
}
