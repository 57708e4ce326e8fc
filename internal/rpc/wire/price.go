package wire

// HalfPrice is what each unit of an eventually consistent read costs the budget, as in DynamoDB.
const HalfPrice = 0.5

// BudgetPrice returns what a table's budget pays for so many units. The ceiling always pays them all,
// since it bounds a leader's work, and the leader makes every read.
func BudgetPrice(units float64, halfPrice bool) float64 {
	if halfPrice {
		return units * HalfPrice
	}
	return units
}

// Grows reports whether the billing is on demand as of level 5: the table has partitions for its load, whatever its budgets.
func (b *Billing) Grows() bool { return b.GetPayPerRequest() && b.Warm != nil }

// Sum counts reads and writes together, as the ceiling does.
func (t *Throughput) Sum() uint64 { return t.GetReads() + t.GetWrites() }

// AtLeast returns the larger of each side. It is never nil.
func (t *Throughput) AtLeast(reads, writes uint64) *Throughput {
	return &Throughput{Reads: max(t.GetReads(), reads), Writes: max(t.GetWrites(), writes)}
}

// What a new on-demand table of DynamoDB's can serve at once. So can one here, with the default ceiling and one partition to start from.
const NewTableReads, NewTableWrites = 12_000, 4_000

// DefaultBudget is DynamoDB's usual quota for one table. An on-demand table without a limit has that, unless control was given another.
const DefaultBudget = 40_000
