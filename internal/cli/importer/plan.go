package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/index"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// A Plan is the table that an import will make. Whatever its source describes is either in it or in Lost.
type Plan struct {
	Name string
	Lost []string // what can't be carried over

	description description // without the indexes that are lost
	tags        []request.Tag
	expiresBy   string
	// What could not be read is left as it is here.
	tagsUnread, expiryUnread bool

	closedBy  string // the value of the source's wire.ClosedTag
	heatsinks bool   // the source is a cluster, and not DynamoDB or its emulator
	readable  int64  // the units a second that the source can serve now
}

// PlanKeys plans an on-demand table that has only its keys, each given as NAME or NAME:TYPE. The sort key may be empty.
func PlanKeys(name, partitionKey, sortKey string) (*Plan, error) {
	p := &Plan{Name: name}
	for i, key := range []string{partitionKey, sortKey} {
		attribute, kind := key, "S"
		if at := strings.LastIndexByte(key, ':'); at >= 0 {
			attribute, kind = key[:at], strings.ToUpper(key[at+1:])
		}
		if !slices.Contains([]string{"S", "N", "B"}, kind) {
			return nil, fmt.Errorf("the key %q must end in :S for a string, :N for a number or :B for binary", key)
		} else if s := &p.description.schema; key != "" {
			s.KeySchema = append(s.KeySchema, request.KeySchemaElement{AttributeName: attribute, KeyType: [...]string{"HASH", "RANGE"}[i]})
			s.AttributeDefinitions = append(s.AttributeDefinitions, request.AttributeDefinition{AttributeName: attribute, AttributeType: kind})
		}
	}
	if keys := p.description.KeySchema; len(keys) == 2 && keys[0].AttributeName == keys[1].AttributeName {
		return nil, errors.New("the partition key and the sort key must be different attributes")
	}
	_, err := p.build()
	return p, err
}

// PlanLike plans a table like the one that a file describes, as "aws dynamodb describe-table" does.
func PlanLike(name, path string) (*Plan, error) {
	var answer struct{ Table json.RawMessage }
	if err := readJSON(path, &answer); err != nil {
		return nil, err
	} else if answer.Table == nil {
		return nil, fmt.Errorf(`%s has no "Table": it must hold what "aws dynamodb describe-table --output json" prints`, path)
	}
	p, err := planFrom(name, answer.Table)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

var errDeleting = errors.New("the source's table is DELETING, so it may lack items")

// survey plans a copy of a source's table. A service that lacks some call, or a key that may not make it, costs only that setting.
func survey(ctx context.Context, from Caller, name string) (*Plan, error) {
	var answer struct{ Table json.RawMessage }
	if err := call(ctx, from, "DescribeTable", object{"TableName": name}, &answer); err != nil {
		return nil, err
	}
	p, err := planFrom(name, answer.Table)
	if err != nil {
		return nil, err
	} else if p.description.TableStatus == "DELETING" {
		return nil, errDeleting
	} else if p.description.TableStatus == "CREATING" {
		return nil, errors.New("the source's table is CREATING, so it may lack items")
	}
	var backups struct {
		ContinuousBackupsDescription struct {
			PointInTimeRecoveryDescription struct{ PointInTimeRecoveryStatus string }
		}
	}
	_ = call(ctx, from, "DescribeContinuousBackups", object{"TableName": name}, &backups) // a service without the call has no such backups
	p.lose(backups.ContinuousBackupsDescription.PointInTimeRecoveryDescription.PointInTimeRecoveryStatus == "ENABLED", "point-in-time recovery")

	p.askHeatsink(ctx, from)
	p.expiresBy, err = timeToLive(ctx, from, name)
	p.expiryUnread = err != nil
	p.lose(err != nil, "its time to live, if it has one, which could not be read (%v)", err)
	tags, err := listTags(ctx, from, p.description.TableArn)
	p.tagsUnread = err != nil
	p.lose(err != nil, "its tags, which could not be read (%v)", err)
	for _, key := range slices.Sorted(maps.Keys(tags)) {
		tag := request.Tag{Key: key, Value: new(tags[key])}
		_, invalid := request.Tags([]request.Tag{tag})
		switch {
		case strings.HasPrefix(key, wire.ImportSourceTag):
			return nil, errors.New("an import into the source's table is unfinished, so it lacks items")
		case key == wire.ClosedTag:
			p.closedBy = *tag.Value
		case invalid != nil || wire.IsImportTag(key):
			p.lose(true, "the tag %q", key)
		default:
			p.tags = append(p.tags, tag)
		}
	}
	return p, ctx.Err()
}

// askHeatsink makes a call that only a cluster knows. DynamoDB's emulator has the same region in its streams' ARNs.
func (p *Plan) askHeatsink(ctx context.Context, from Caller) {
	if d := p.description; !strings.HasPrefix(d.TableArn, request.ARNPrefix) && !strings.Contains(d.LatestStreamArn, ":"+request.StreamRegion+":") {
		return
	}
	var prepared struct{ Announcement *struct{} }
	err := from.CallAs(ctx, rand.Text(), client.Operator+"DescribePreparation", object{"TableName": p.Name}, &prepared)
	p.heatsinks = !client.IsType(err, "UnknownOperationException") && !client.IsType(err, "InvalidAction")
	p.lose(p.heatsinks && err != nil, "its announcement, if it has one, which could not be read (%v)", err)
	p.lose(prepared.Announcement != nil, `its announcement: make that again with "heatsink prepare"`) // of listed keys only hashes are stored
}

func (p *Plan) lose(when bool, format string, args ...any) {
	if when {
		p.Lost = append(p.Lost, fmt.Sprintf(format, args...))
	}
}

// planFrom takes a TableDescription.
func planFrom(name string, text json.RawMessage) (*Plan, error) {
	p := &Plan{Name: name}
	if err := json.Unmarshal(text, &p.description); err != nil {
		return nil, fmt.Errorf("its description is not DynamoDB's: %w", err)
	}
	d := &p.description
	p.lose(d.StreamSpecification.StreamEnabled, "its stream")
	p.lose(len(d.Replicas) > 0, "its replicas in other regions")
	p.lose(!slices.Contains([]string{"", "DISABLING", "DISABLED"}, d.SSEDescription.Status), "encryption at rest")
	p.lose(cmp.Or(d.TableClassSummary.TableClass, "STANDARD") != "STANDARD", "the table class %q", d.TableClassSummary.TableClass)
	for _, member := range unknownMembers(text, d) {
		p.lose(true, "its %s, which Heatsink doesn't know", member)
	}
	switch mode := d.BillingModeSummary.BillingMode; mode {
	case request.PayPerRequest: // some services leave the old budgets in the description
		d.ProvisionedThroughput = request.ProvisionedThroughput{}
	case request.Provisioned, "":
	default:
		p.lose(true, "the billing mode %q", mode)
	}
	if p.readable = d.billing().Units[reads]; p.readable == noLimit {
		p.readable = max(d.warm()[reads], wire.NewTableReads)
	}
	d.provisionForPeak()
	return p, p.chooseIndexes()
}

// chooseIndexes keeps those that a cluster takes. One that it turned down only after the items had been written would cost the whole import.
func (p *Plan) chooseIndexes() error {
	d := &p.description
	locals, globals := d.LocalSecondaryIndexes, d.GlobalSecondaryIndexes
	d.LocalSecondaryIndexes, d.GlobalSecondaryIndexes = nil, nil
	for _, key := range d.KeySchema {
		if d.attributesOf([]request.KeySchemaElement{key}) == nil {
			return fmt.Errorf("its key %q is not among its AttributeDefinitions", key.AttributeName)
		}
	}
	if _, err := p.build(); err != nil {
		return fmt.Errorf("no such table can be made here: %w", err)
	}
	keeps := func(last indexDefinition, before description) {
		_, err := p.build()
		if err != nil && len(last.KeySchema) > 2 {
			err = errors.New("its key has more than two attributes") // which the cluster says at length
		}
		if p.lose(err != nil, "the index %q (%v)", last.IndexName, err); err != nil {
			*d = before
		}
	}
	for _, l := range locals {
		before := *d
		d.LocalSecondaryIndexes = append(d.LocalSecondaryIndexes, l)
		keeps(l, before)
	}
	for _, g := range globals {
		if g.IndexStatus == "DELETING" {
			continue
		}
		if g.billing().OnDemand != d.billing().OnDemand { // as in the table's own description, the budgets may be left over or left out
			g.ProvisionedThroughput = d.ProvisionedThroughput
		}
		before := *d
		g.provisionForPeak()
		d.GlobalSecondaryIndexes = append(d.GlobalSecondaryIndexes, g)
		keeps(g.indexDefinition, before)
	}
	return nil
}

// creation returns a CreateTable, with those of the global indexes that are given.
func (p *Plan) creation(globals []globalIndex) object {
	in, s := p.description.askForWarmth(p.description.billing().request(p.Name)), p.description.schema
	keys := s.KeySchema
	for _, l := range s.LocalSecondaryIndexes {
		in["LocalSecondaryIndexes"], keys = s.LocalSecondaryIndexes, slices.Concat(keys, l.KeySchema)
	}
	var creations []object
	for _, g := range globals {
		creations, keys = append(creations, g.creation(g.billing())), slices.Concat(keys, g.KeySchema)
		in["GlobalSecondaryIndexes"] = creations
	}
	in["KeySchema"], in["AttributeDefinitions"] = s.KeySchema, s.attributesOf(keys)
	in["DeletionProtectionEnabled"] = p.description.DeletionProtectionEnabled
	return in
}

func (g globalIndex) creation(b billing) object {
	return g.askForWarmth(b.throughput(object{"IndexName": g.IndexName, "KeySchema": g.KeySchema, "Projection": g.Projection}))
}

// build judges the finished table as a cluster would.
func (p *Plan) build() (*wire.Table, error) {
	var create request.CreateTable
	body, _ := json.Marshal(p.creation(p.description.GlobalSecondaryIndexes))
	if err := request.Decode(body, &create); err != nil {
		return nil, err
	}
	table, err := create.Build()
	if err != nil {
		return nil, err
	}
	included := 0
	for _, l := range table.Indexes {
		included += len(l.Included)
	}
	for _, g := range table.GlobalIndexes {
		included += len(g.Definition.Included)
	}
	if len(table.GlobalIndexes) > index.MaxGlobal || included > index.MaxAllIncluded {
		return nil, fmt.Errorf("a table may have %d global indexes, and %d projected attributes in all its indexes", index.MaxGlobal, index.MaxAllIncluded)
	}
	return table, nil
}
