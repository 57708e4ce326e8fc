package dynamo

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

func TestAHashThatLooksLikeAUUIDv7OfNextMonthIsAnOrdinaryID(t *testing.T) {
	if !knownbug.Fails(t, "D104", "UUIDv7") {
		openDoor(t).call("PutItem", putAnn, ownIDHeader, uuidDated(time.Now().AddDate(0, 1, 0))).is(`{}`)
	}
}

func TestBotosPaginatorRepeatsNoItemThoughOneIsAddedBeforeIt(t *testing.T) {
	if knownbug.Fails(t, "K22", "want each of 4 once") {
		return
	}
	d := openDoor(t)
	want := d.fill(1, 4, 0)
	wantEachOnce(t, d.readInChunks(botoPaginator, "Query", ofKeyP0, 2, func() {
		d.call("PutItem", `{'TableName':'bags','Item':{'pk':{'S':'p0'},'sk':{'N':'-1'}}}`).is(`{}`)
	}), want)
}
