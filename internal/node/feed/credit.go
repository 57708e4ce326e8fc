package feed

// lacks returns the units by which a lane's credit falls short of its oldest change.
func (l *lane) lacks() uint32 {
	if l.changes.Len() == 0 {
		return 0
	}
	price := l.oldest().Change.Units
	return price - min(price, l.credit)
}

// pool passes a lane's credit to another of the same partition, whose change is both older and nearer to being paid for.
// Equal turns alone would pay for many large entries side by side, and deliver none until the end.
func (o *outlet) pool(l *lane) {
	if l.credit == 0 || l.lacks() == 0 {
		return
	}
	// One that is flying is in no outlet's queue, and its credit is in the batch.
	if s := o.saver; s != nil && s.outlet == o && s.rest == 0 && s.lacks() > 0 && s.lacks() <= l.lacks() && s.oldest().queued <= l.oldest().queued {
		given := min(l.credit, s.lacks())
		l.credit, s.credit = l.credit-given, s.credit+given
		if s.lacks() == 0 { // it needs no more tokens, and so no turn
			o.remove(s)
			s.readyAt = 0
			o.push(s)
		}
	}
	if l.credit > 0 {
		o.saver = l
	}
}
