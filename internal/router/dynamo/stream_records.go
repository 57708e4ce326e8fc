package dynamo

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// recordOverhead is more than the JSON of a record takes besides its items.
const recordOverhead = 512

// roomToEnd returns what it takes to end a page with this record: its key, its images and an iterator.
func roomToEnd(record *history.Record) int {
	return 4*recordOverhead + 2*len(record.Key) + record.Old.JSONRoom() + record.New.JSONRoom()
}

// putPage ends the page early if its JSON grows too large, as a Query's does, or if the router has no room for more.
func (r *recordsCall) putPage(page stream.Page) {
	room := 0
	for i := range page.Records {
		room += recordOverhead + len(page.Records[i].Old) + len(page.Records[i].New)
	}
	r.space.grow(&r.out, room) // as a rule enough, which saves a copy at each doubling
	r.put(`{"Records":[`)
	for i := range page.Records {
		if len(r.out) >= pageJSON || i > 0 && !r.space.grow(&r.out, roomToEnd(&page.Records[i])) {
			page.Next.After, page.Ended, page.CaughtUp = page.Records[i-1].Position, false, false
			break
		}
		r.putRecord(&page.Records[i])
	}
	r.putEnd("],")
	if page.Next.CaughtUpMs = 0; page.CaughtUp {
		page.Next.CaughtUpMs = r.server.backend.Clock().Now().UnixMilli()
	}
	if !page.Ended {
		r.put(`"NextShardIterator":"`, page.Next.Token(r.table.Meta()), `",`)
	}
	r.putEnd("}")
}

func (r *recordsCall) putRecord(record *history.Record) {
	event := "MODIFY"
	if len(record.Old) == 0 {
		event = "INSERT"
	} else if len(record.New) == 0 {
		event = "REMOVE"
	}
	r.put(`{"eventName":"`, event, `","eventVersion":"1.1","eventSource":"aws:dynamodb","awsRegion":"`+request.StreamRegion+`","eventID":"`)
	// No two records of an era have one position, and a table's ID is random.
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], record.Home^r.from.Table^r.from.Era*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(id[8:], record.TimestampUs)
	r.out = hex.AppendEncode(r.out, id[:])
	if r.put(`",`); record.Expired {
		r.put(`"userIdentity":{"Type":"Service","PrincipalId":"dynamodb.amazonaws.com"},`)
	}
	r.put(`"dynamodb":{"StreamViewType":"`, wire.Stream_View_name[int32(r.from.View)], `","ApproximateCreationDateTime":`)
	r.out = strconv.AppendUint(r.out, r.server.backend.Dates().StreamDate(r.table.Meta(), record.TimestampUs)/1e6, 10)
	r.put(`,"SequenceNumber":"`)
	r.out = append(r.from.AppendSequence(r.out, record.Position), `",`...)

	size := 0
	put := func(name string, it item.Item, shown bool) {
		if shown && len(it) > 0 {
			r.putItem(name, it)
			size += it.Size()
		}
	}
	both := r.from.View == wire.Stream_NEW_AND_OLD_IMAGES
	put(`"Keys":`, r.table.schema.Attributes(record.Key), true)
	put(`"NewImage":`, record.New, both || r.from.View == wire.Stream_NEW_IMAGE)
	put(`"OldImage":`, record.Old, both || r.from.View == wire.Stream_OLD_IMAGE)
	r.put(`"SizeBytes":`)
	r.out = append(strconv.AppendInt(r.out, int64(size), 10), "}},"...)
}
