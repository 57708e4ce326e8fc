package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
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

// A schema is what can't change once a table has been made.
type schema struct {
	KeySchema             []request.KeySchemaElement
	AttributeDefinitions  []request.AttributeDefinition
	LocalSecondaryIndexes []index `json:",omitempty"`
}

type index struct {
	IndexName  string
	KeySchema  []request.KeySchemaElement
	Projection struct {
		ProjectionType   string
		NonKeyAttributes []string `json:",omitempty"`
	}
}

func (i index) normal() index {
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
	slices.SortFunc(n.LocalSecondaryIndexes, func(a, b index) int { return cmp.Compare(a.IndexName, b.IndexName) })
	return n
}

func (s schema) equal(other schema) bool { return reflect.DeepEqual(s.normal(), other.normal()) }

// A description is what DescribeTable says.
type description struct {
	schema
	budgets
	TableID, TableArn, TableStatus string
	RestoreSummary                 *struct{}
	DeletionProtectionEnabled      bool
	BillingModeSummary             struct{ BillingMode string }
	GlobalSecondaryIndexes         []globalIndex
	WarmThroughput                 struct{ ReadUnitsPerSecond, WriteUnitsPerSecond int64 }

	// Heatsink has none of these.
	Replicas            []struct{}
	StreamSpecification struct{ StreamEnabled bool }
	SSEDescription      struct{ Status string }
	TableClassSummary   struct{ TableClass string }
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

// billing is a table's budgets. On demand, noLimit leaves one to the cluster.
type billing struct {
	OnDemand    bool
	Read, Write int64
}

const noLimit = -1

// budgets are a table's or a global index's.
type budgets struct {
	ProvisionedThroughput request.ProvisionedThroughput
	OnDemandThroughput    struct{ MaxReadRequestUnits, MaxWriteRequestUnits int64 }
}

func (b budgets) billing() billing {
	if t := b.ProvisionedThroughput; t.ReadCapacityUnits > 0 {
		return billing{false, t.ReadCapacityUnits, t.WriteCapacityUnits}
	}
	return billing{true, cmp.Or(b.OnDemandThroughput.MaxReadRequestUnits, noLimit), cmp.Or(b.OnDemandThroughput.MaxWriteRequestUnits, noLimit)}
}

func (d description) billing() billing {
	if d.BillingModeSummary.BillingMode == request.PayPerRequest {
		d.ProvisionedThroughput = request.ProvisionedThroughput{}
	}
	return d.budgets.billing()
}

// inForce is for a table of Heatsink's, which shows its budgets as its warm throughput.
func (d description) inForce() billing {
	return billing{d.billing().OnDemand, d.WarmThroughput.ReadUnitsPerSecond, d.WarmThroughput.WriteUnitsPerSecond}
}

// request returns an UpdateTable, or the start of a CreateTable.
func (b billing) request(table string) object {
	if b.OnDemand {
		return b.throughput(object{"TableName": table, "BillingMode": request.PayPerRequest})
	}
	return b.throughput(object{"TableName": table, "BillingMode": request.Provisioned})
}

// throughput adds the budgets to what a request says of a table or of a global index.
func (b billing) throughput(in object) object {
	if b.OnDemand {
		in["OnDemandThroughput"] = object{"MaxReadRequestUnits": b.Read, "MaxWriteRequestUnits": b.Write}
	} else {
		in["ProvisionedThroughput"] = object{"ReadCapacityUnits": b.Read, "WriteCapacityUnits": b.Write}
	}
	return in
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

// A Table is one of the source's, and what will become of it.
type Table struct {
	Name string
	Lost []string // what can't be carried over

	description description
	tags        []request.Tag
	expiresBy   string
}

// survey reads a table's settings. A service that lacks some call, or a key that may not make it, costs only that setting.
func survey(ctx context.Context, from Caller, name string) (_ *Table, err error) {
	t := &Table{Name: name}
	if t.description, err = describe(ctx, from, name); err != nil {
		return nil, err
	}
	lose := func(when bool, format string, args ...any) {
		if when {
			t.Lost = append(t.Lost, fmt.Sprintf(format, args...))
		}
	}
	d := t.description
	lose(d.StreamSpecification.StreamEnabled, "its stream")
	lose(len(d.Replicas) > 0, "its replicas in other regions")
	lose(strings.HasPrefix(d.SSEDescription.Status, "ENABL"), "encryption at rest")
	lose(cmp.Or(d.TableClassSummary.TableClass, "STANDARD") != "STANDARD", "the table class %q", d.TableClassSummary.TableClass)

	var backups struct {
		ContinuousBackupsDescription struct {
			PointInTimeRecoveryDescription struct{ PointInTimeRecoveryStatus string }
		}
	}
	_ = call(ctx, from, "DescribeContinuousBackups", object{"TableName": name}, &backups) // a service without the call has no such backups
	lose(backups.ContinuousBackupsDescription.PointInTimeRecoveryDescription.PointInTimeRecoveryStatus == "ENABLED", "point-in-time recovery")

	t.expiresBy, err = timeToLive(ctx, from, name)
	lose(err != nil, "its time to live, if it has one, which could not be read (%v)", err)
	tags, err := listTags(ctx, from, d.TableArn)
	lose(err != nil, "its tags, which could not be read (%v)", err)
	for _, tag := range tags {
		tag.Value = cmp.Or(tag.Value, new(""))
		_, invalid := request.Tags([]request.Tag{tag})
		if lose(invalid != nil, "the tag %q", tag.Key); invalid == nil {
			t.tags = append(t.tags, tag)
		}
	}
	return t, ctx.Err()
}

func listTags(ctx context.Context, from Caller, arn string) (tags []request.Tag, _ error) {
	for in := (object{"ResourceArn": arn}); ; {
		var page struct {
			Tags      []request.Tag
			NextToken string
		}
		err := call(ctx, from, "ListTagsOfResource", in, &page)
		if tags = append(tags, page.Tags...); err != nil || page.NextToken == "" {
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

// create makes the table as the source has it, but for its global indexes and its time to live.
func (t *Table) create(ctx context.Context, to Caller) error {
	in, s := t.description.billing().request(t.Name), t.description.normal()
	in["KeySchema"], in["AttributeDefinitions"] = s.KeySchema, s.AttributeDefinitions
	in["DeletionProtectionEnabled"] = t.description.DeletionProtectionEnabled
	if len(s.LocalSecondaryIndexes) > 0 {
		in["LocalSecondaryIndexes"] = s.LocalSecondaryIndexes
	}
	if len(t.tags) > 0 {
		in["Tags"] = t.tags
	}
	return call(ctx, to, "CreateTable", in, nil)
}
