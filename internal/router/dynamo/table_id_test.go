package dynamo

import (
	"testing"

	"heatsink/internal/router/dynamo/request"
)

func TestAWriteThatNamesATableIDIsRejectedForAnyOtherTable(t *testing.T) {
	const header = "X-Heatsink-Table-Id"
	d := openDoor(t)
	var id uint64
	d.with(func() { id = d.tables["players"].meta.Id })
	for call, body := range map[string]string{"UpdateItem": payAnn, "BatchWriteItem": putBoth} {
		d.call(call, body, header, request.TableID(id+100)).fails(400, "ResourceNotFoundException", "another TableId")
	}
	d.call("GetItem", getAnn).is(`{}`)
	d.call("UpdateItem", payAnn, header, request.TableID(id)).is(`{'Attributes':{'gold':{'N':'1'}}}`)
}
