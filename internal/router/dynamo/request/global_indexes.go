package request

import (
	"cmp"
	"fmt"
	"slices"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

type (
	// A GlobalIndex is a GlobalSecondaryIndex, as requests and the descriptions of backups have it.
	GlobalIndex struct {
		IndexDefinition
		indexBudget
	}
	// An indexBudget has the billing mode of its table.
	indexBudget struct {
		ProvisionedThroughput *ProvisionedThroughput `json:",omitempty"`
		OnDemandThroughput    *OnDemandThroughput    `json:",omitempty"`
		WarmThroughput        *WarmThroughput        `json:",omitempty"`
	}
	// An indexUpdate is a GlobalSecondaryIndexUpdate.
	indexUpdate struct {
		Create *GlobalIndex
		Update *struct {
			IndexName string
			indexBudget
		}
		Delete *struct{ IndexName string }
	}
)

// GlobalDefinition returns an index as a request would give it.
func GlobalDefinition(g *wire.GlobalIndex) GlobalIndex {
	shown := GlobalIndex{IndexDefinition: definitionOf(g.Definition, g.Definition.PartitionKey.GetName())}
	if limits := LimitsOf(g.Billing); !g.Billing.PayPerRequest {
		shown.ProvisionedThroughput = &ProvisionedThroughput{int64(g.Billing.ReadUnits), int64(g.Billing.WriteUnits)}
	} else if limits != (OnDemandThroughput{}) {
		shown.OnDemandThroughput = &limits
	}
	return shown
}

func (g *GlobalIndex) constrain(broken *violations, path string) {
	g.IndexDefinition.constrain(broken, path)
	g.indexBudget.constrain(broken, path)
}

func (b indexBudget) constrain(broken *violations, path string) {
	b.ProvisionedThroughput.constrain(broken, path)
	b.WarmThroughput.constrain(broken, path)
}

func constrainGlobalIndexes(broken *violations, param string, indexes []GlobalIndex) {
	for i, g := range indexes {
		g.constrain(broken, memberPath(param, i))
	}
}

// billing applies the budget to what an index had, which is nil for a new one.
func (b indexBudget) billing(name string, table, old *wire.Billing) (*wire.Billing, error) {
	s := settings{BillingMode: Provisioned, ProvisionedThroughput: b.ProvisionedThroughput, OnDemandThroughput: b.OnDemandThroughput, WarmThroughput: b.WarmThroughput}
	switch {
	case b == indexBudget{} && old != nil && old.PayPerRequest == table.PayPerRequest:
		return old, nil
	case table.PayPerRequest && b.ProvisionedThroughput != nil:
		return nil, item.BadParameter("ProvisionedThroughput should not be specified for index: %s when BillingMode is PAY_PER_REQUEST", name)
	case table.PayPerRequest:
		s.BillingMode = PayPerRequest
	case b.ProvisionedThroughput == nil && b.WarmThroughput != nil && old != nil && !old.PayPerRequest:
		s.BillingMode = "" // it keeps its budgets
	case b.ProvisionedThroughput == nil:
		return nil, item.BadParameter("ProvisionedThroughput must be specified for index: %s", name)
	}
	return s.billing(old)
}

// build returns the index for a table with this billing. Control checks what concerns the table's other indexes.
func (g *GlobalIndex) build(attributes []AttributeDefinition, table *wire.Billing) (*wire.GlobalIndex, error) {
	partition, sort, err := keysOf(g.KeySchema, attributes)
	if err := cmp.Or(err, g.Projection.check()); err != nil {
		return nil, err
	}
	built := &wire.GlobalIndex{Definition: g.sortedBy(sort)}
	built.Definition.PartitionKey = partition
	built.Billing, err = g.billing(*g.IndexName, table, nil)
	return built, err
}

func (r *CreateTable) globalIndexes(table *wire.Billing) (indexes []*wire.GlobalIndex, _ error) {
	for _, g := range r.GlobalSecondaryIndexes {
		built, err := g.build(r.AttributeDefinitions, table)
		if err != nil {
			return nil, err
		}
		indexes = append(indexes, built)
	}
	return indexes, nil
}

// checkIndexUpdates finds what is wrong with them whatever the table.
func (r *UpdateTable) checkIndexUpdates() error {
	var broken violations
	var names []string
	for i, u := range r.GlobalSecondaryIndexUpdates {
		path := memberPath("globalSecondaryIndexUpdates", i)
		if u.Create != nil {
			u.Create.constrain(&broken, path+"create.")
			names = append(names, *cmp.Or(u.Create.IndexName, new("")))
		}
		if u.Update != nil {
			broken.tableName(path+"update.indexName", u.Update.IndexName)
			u.Update.indexBudget.constrain(&broken, path+"update.")
			if names = append(names, u.Update.IndexName); u.Update.indexBudget == (indexBudget{}) {
				broken.missing(path + "update.provisionedThroughput")
			}
		}
		if u.Delete != nil {
			broken.tableName(path+"delete.indexName", u.Delete.IndexName)
			names = append(names, u.Delete.IndexName)
		}
		if len(names) != i+1 {
			return item.BadParameter("Each GlobalSecondaryIndexUpdate must have exactly one of Create, Update and Delete")
		}
		if len(broken) == 0 && slices.Contains(names[:i], names[i]) {
			return item.BadParameter("Only one global secondary index update per index is allowed simultaneously. Index: %s", names[i])
		}
	}
	return broken.err()
}

// indexUpdate returns what is asked of the global indexes of a table that is to have this billing, or nil if nothing is.
func (r *UpdateTable) indexUpdate(table *wire.Table, billing *wire.Billing) (update *wire.IndexUpdate, err error) {
	if len(r.GlobalSecondaryIndexUpdates) > 0 {
		update = new(wire.IndexUpdate)
	}
	for _, u := range r.GlobalSecondaryIndexUpdates {
		switch {
		case u.Create != nil:
			var created *wire.GlobalIndex
			created, err = u.Create.build(r.AttributeDefinitions, billing)
			if err != nil {
				return nil, err
			} else if why := table.Redefinition(created.Definition); why != "" {
				return nil, item.BadParameter("%s", why)
			}
			update.Create = append(update.Create, created)
		case u.Update != nil:
			resize := &wire.IndexResize{Name: u.Update.IndexName, Was: table.GlobalIndex(u.Update.IndexName).GetBilling()}
			resize.Billing, err = u.Update.billing(resize.Name, billing, resize.Was)
			update.Resize = append(update.Resize, resize)
		default:
			update.Delete = append(update.Delete, u.Delete.IndexName)
		}
		if err != nil {
			return nil, err
		}
	}
	return update, nil
}

// GlobalIndexes returns those that the restored table is to have, given its billing. The rule is that of Indexes, but budgets may change.
func (r *RestoreTarget) GlobalIndexes(backup *wire.Table, billing *wire.Billing) (indexes []*wire.GlobalIndex, err error) {
	wanted := r.GlobalSecondaryIndexOverride
	if wanted == nil {
		for _, g := range backup.GlobalIndexes {
			wanted = append(wanted, GlobalIndex{IndexDefinition: GlobalDefinition(g).IndexDefinition})
		}
	}
	for _, g := range wanted {
		kept := backup.GlobalIndex(*g.IndexName).CloneVT()
		if kept == nil || !g.equal(GlobalDefinition(kept).IndexDefinition) {
			return nil, errNewIndexInRestore(*g.IndexName)
		}
		if kept.Billing, err = g.billing(*g.IndexName, billing, kept.Billing); err != nil {
			return nil, err
		}
		indexes = append(indexes, kept)
	}
	return indexes, nil
}

func memberPath(list string, i int) string { return fmt.Sprintf("%s.%d.member.", list, i+1) }

// OnPartitions is OnTable for an operator's call, which may be about the partitions of one of the table's global indexes.
type OnPartitions struct {
	OnTable
	IndexName *string `json:",omitempty"`
}

// Table returns the name of the table, or of the index's hidden table.
func (r OnPartitions) Table() (string, error) {
	table, err := r.OnTable.Table()
	if err != nil || r.IndexName == nil {
		return table, err
	}
	var broken violations
	broken.tableName("IndexName", *r.IndexName)
	return wire.HiddenName(table, *r.IndexName), broken.err()
}
