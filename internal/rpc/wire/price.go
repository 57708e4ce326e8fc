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
