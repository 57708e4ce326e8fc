package request

import (
	"cmp"
	"fmt"
	"slices"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// These appear in both requests and responses, under DynamoDB's names.
type (
	// An IndexDefinition is a LocalSecondaryIndex, and the part of a global one that isn't about its budget.
	IndexDefinition struct {
		IndexName  *string
		KeySchema  []KeySchemaElement
		Projection *Projection
	}
	// A Projection says which attributes an index keeps, besides the keys.
	Projection struct {
		ProjectionType   string
		NonKeyAttributes []string `json:",omitempty"`
	}
)

// Definitions returns a table's local indexes as its creator gave them.
func Definitions(table *wire.Table) (definitions []IndexDefinition) {
	for _, x := range table.Indexes {
		definitions = append(definitions, definitionOf(x, table.PartitionKey.GetName()))
	}
	return definitions
}

func definitionOf(x *wire.Index, partitionKey string) IndexDefinition {
	d := IndexDefinition{&x.Name, []KeySchemaElement{{partitionKey, "HASH"}}, &Projection{x.Projection.String(), x.Included}}
	if x.SortKey != "" {
		d.KeySchema = append(d.KeySchema, KeySchemaElement{x.SortKey, "RANGE"})
	}
	return d
}

// sortedBy returns the index but for its partition key. The sort key may be nil.
func (d IndexDefinition) sortedBy(sort *wire.KeyAttribute) *wire.Index {
	return &wire.Index{
		Name: *d.IndexName, SortKey: sort.GetName(), SortType: sort.GetType(),
		Projection: wire.Index_Projection(wire.Index_Projection_value[d.Projection.ProjectionType]), Included: d.Projection.NonKeyAttributes,
	}
}

func constrainIndexes(broken *violations, param string, definitions []IndexDefinition) {
	for i, d := range definitions {
		d.constrain(broken, memberPath(param, i))
	}
}

func (d IndexDefinition) constrain(broken *violations, path string) {
	if d.IndexName == nil {
		broken.missing(path + "indexName")
	} else {
		broken.tableName(path+"indexName", *d.IndexName)
	}
	if d.KeySchema == nil {
		broken.missing(path + "keySchema")
	} else {
		constrainKeys(broken, path+"keySchema", d.KeySchema)
	}
	if d.Projection == nil {
		broken.missing(path + "projection")
	} else {
		d.Projection.constrain(broken, path+"projection.")
	}
}

func (p *Projection) constrain(broken *violations, path string) {
	if p.ProjectionType != "" {
		broken.enum(path+"projectionType", p.ProjectionType, []string{"ALL", "INCLUDE", "KEYS_ONLY"})
	}
	if p.NonKeyAttributes != nil {
		broken.length(path+"nonKeyAttributes", p.NonKeyAttributes, len(p.NonKeyAttributes), 1, index.MaxIncluded)
	}
	for i, name := range p.NonKeyAttributes {
		broken.length(fmt.Sprintf("%snonKeyAttributes.%d.member", path, i+1), name, len(name), 1, maxName)
	}
}

func (p *Projection) check() error {
	switch {
	case p.ProjectionType == "":
		return item.BadParameter("Unknown ProjectionType: null")
	case p.ProjectionType == "INCLUDE" && p.NonKeyAttributes == nil:
		return item.BadParameter("ProjectionType is INCLUDE, but NonKeyAttributes is not specified")
	case p.ProjectionType != "INCLUDE" && p.NonKeyAttributes != nil:
		return item.BadParameter("ProjectionType is %s, but NonKeyAttributes is specified", p.ProjectionType)
	}
	if names := slices.Sorted(slices.Values(p.NonKeyAttributes)); len(slices.Compact(names)) < len(p.NonKeyAttributes) {
		return item.BadParameter("Duplicate element in NonKeyAttributes")
	}
	return nil
}

// localIndexes returns the indexes that are asked for, of a table that has its keys.
func (r *CreateTable) localIndexes(table *wire.Table) (indexes []*wire.Index, err error) {
	switch n := len(r.LocalSecondaryIndexes); {
	case n == 0:
		return nil, nil
	case table.SortKey == nil:
		return nil, item.BadParameter("Table KeySchema does not have a range key, which is required when specifying a LocalSecondaryIndex")
	case n > index.MaxLocal:
		return nil, item.BadParameter("Number of LocalSecondaryIndexes exceeds per-table limit of %d", index.MaxLocal)
	}
	for _, d := range r.LocalSecondaryIndexes {
		name := *d.IndexName
		partition, sort, err := keysOf(d.KeySchema, r.AttributeDefinitions)
		switch err := cmp.Or(err, d.Projection.check()); {
		case err != nil:
			return nil, err
		case sort == nil:
			return nil, item.BadParameter("Index KeySchema does not have a range key for index: %s", name)
		case partition.Name != table.PartitionKey.Name:
			return nil, item.BadParameter("Index KeySchema does not have the same leading hash key as table KeySchema for index: %s. "+
				"index hash key: %s, table hash key: %s", name, partition.Name, table.PartitionKey.Name)
		case slices.ContainsFunc(indexes, func(x *wire.Index) bool { return x.Name == name }):
			return nil, item.BadParameter("Duplicate index name: %s", name)
		}
		indexes = append(indexes, d.sortedBy(sort))
	}
	return indexes, nil
}

// AttributeDefinitions returns the attributes of a table's key and of its indexes' keys, each once.
func AttributeDefinitions(table *wire.Table) (definitions []AttributeDefinition) {
	add := func(name, kind string) {
		if d := (AttributeDefinition{name, kind}); kind != "" && !slices.Contains(definitions, d) {
			definitions = append(definitions, d)
		}
	}
	add(table.PartitionKey.GetName(), table.PartitionKey.GetType())
	add(table.SortKey.GetName(), table.SortKey.GetType())
	for _, x := range table.Indexes {
		add(x.SortKey, x.SortType)
	}
	for _, g := range table.GlobalIndexes {
		add(g.Definition.PartitionKey.GetName(), g.Definition.PartitionKey.GetType())
		add(g.Definition.SortKey, g.Definition.SortType)
	}
	return definitions
}

// Indexes returns which of a backup's local indexes the restored table is to have, or nil for all.
// As in DynamoDB, a restore may leave indexes out but not add or change one: the items might not fit it.
func (r *RestoreTarget) Indexes(backup *wire.Table) (*wire.IndexChoice, error) {
	if r.LocalSecondaryIndexOverride == nil {
		return nil, nil
	}
	choice := new(wire.IndexChoice)
	for _, d := range r.LocalSecondaryIndexOverride {
		switch name := *d.IndexName; {
		case !slices.ContainsFunc(Definitions(backup), d.equal):
			return nil, errNewIndexInRestore(name)
		case slices.Contains(choice.Names, name):
			return nil, item.BadParameter("Duplicate index name: %s", name)
		default:
			choice.Names = append(choice.Names, name)
		}
	}
	return choice, nil
}

func errNewIndexInRestore(name string) error {
	return item.BadParameter("Index %s does not match a secondary index that existed in the source table and cannot be created during the restore operation", name)
}

func (d IndexDefinition) equal(other IndexDefinition) bool {
	included := func(d IndexDefinition) []string { return slices.Sorted(slices.Values(d.Projection.NonKeyAttributes)) }
	return *d.IndexName == *other.IndexName && slices.Equal(d.KeySchema, other.KeySchema) &&
		d.Projection.ProjectionType == other.Projection.ProjectionType && slices.Equal(included(d), included(other))
}
