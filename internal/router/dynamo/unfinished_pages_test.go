package dynamo

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

// refusePayments gives this reply to the payments that are over so many units.
func (d *door) refusePayments(over uint32, reply *wire.Reply) {
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.PageStep == wire.PageStep_PAYMENT && r.Units > over {
				return reply
			}
			return nil
		}
	})
}

// D53: nothing asks a client to give each read an ID of its own.
func TestANewCallIsNotGivenThePageOfAnEarlierOneWithItsID(t *testing.T) {
	for _, count := range []string{"attempt=1; max=3", "max=3"} {
		t.Run(count, func(t *testing.T) {
			d := openDoor(t)
			d.fill(2, 1, 0)
			d.with(func() { d.tables["bags"].divide(2) })
			scan := func() answer {
				return d.call("Scan", `{'TableName':'bags','ConsistentRead':true,'Select':'COUNT'}`, sdkIDHeader, "always the same", sdkCountHeader, count)
			}
			d.refusePayments(0, overBudget)
			scan().fails(400, "ProvisionedThroughputExceededException", "")
			d.refusePayments(0, nil)
			d.fill(3, 1, 0)
			scan().is(`{'Count':3,'ScannedCount':3}`)
		})
	}
}

// D54: "too large ever to serve" tells a client to stop, and is true only of one item.
func TestAPageThatALoweredBudgetCannotHoldIsReadAgain(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 100, 3000)
	scan := func(count string) answer {
		return d.call("Scan", `{'TableName':'bags','Select':'COUNT'}`, sdkIDHeader, "one call", sdkCountHeader, count)
	}
	d.refusePayments(0, overBudget)
	scan("attempt=1").fails(400, "ProvisionedThroughputExceededException", "")
	d.with(func() { d.budget = 2 })
	d.refusePayments(20, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, Least: 8})
	scan("attempt=2").fails(400, "ProvisionedThroughputExceededException", "lowered")
	scan("attempt=3").mentions(`"Count":11`)
}
