package budget

// A Backlog is what requests are waiting for a limit to pay.
type Backlog struct {
	ordinary, hot float64
	least         float64 // what the first in line needs
	grade         float64 // and its grade
	credit        bool    // one of them can only be paid by going into debt
}

// add counts a claim that needs so much at once. Claims are added in the order that they are to be served.
func (b *Backlog) add(claim Claim, down float64) {
	if b.least == 0 || b.ordinary == 0 && !claim.Hot {
		b.least, b.grade = down, claim.Grade
	}
	b.credit = b.credit || down < claim.Units
	if claim.Hot {
		b.hot += down
	} else {
		b.ordinary += down
	}
}

func (b *Backlog) total() float64 { return b.ordinary + b.hot }

// ahead is what an ordinary claim must leave for the first in line. Or else small claims would take each token as
// it came, and a larger one would starve. Its equals wait only for a modest one, which doesn't keep them long.
func (b *Backlog) ahead(of Claim) float64 {
	const modest = 8
	if b.ordinary > 0 && (of.Grade > b.grade || of.Grade == b.grade && b.least <= modest) {
		return b.least
	}
	return 0
}
