package budget

import "time"

// Arrears are surcharges that an account's savings didn't cover. They are paid before any request, or ordinary
// keys that fill the budget would leave nothing for them. But they are spread over a window, so that no request waits long.
type arrears struct {
	left   float64
	rate   float64 // of the instalments, a second
	paidTo time.Duration
	// After this no window holds the work that they are for, so what is left is forgiven.
	// Or a node that can get no tokens would ask for them for as long as its outage lasted.
	until time.Duration
}

func (a *arrears) add(now time.Duration, units float64) {
	if a.left == 0 {
		*a = arrears{paidTo: now}
	}
	a.left, a.until = a.left+units, now+span
	a.rate = max(a.rate, a.left/window.Seconds())
}

// instalment returns what is to be paid now, out of so many tokens. It makes up for no more than Life without any.
func (a *arrears) instalment(now time.Duration, tokens float64) float64 {
	if a.left == 0 || now <= a.paidTo {
		return 0
	}
	behind := min(now-a.paidTo, Life).Seconds()
	units := min(a.left, tokens, a.rate*behind)
	a.paidTo = now - time.Duration((behind-units/a.rate)*float64(time.Second))
	return units
}
