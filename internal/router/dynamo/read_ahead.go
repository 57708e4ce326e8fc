package dynamo

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// mostReadsAhead lets one attempt cross the most partitions that a table may have, at 5 ms for a round trip.
const mostReadsAhead = 16

// readAhead reads several of a Scan's partitions at once, if those that it has crossed had so little in them that the page
// will probably need these too. A page can't end among empty partitions, and one at a time might take longer than all of an SDK's attempts.
//
// Each read is made as if those before it had found nothing. So it is used only if it found all of its partition,
// and the page has room for that and more. Otherwise it and the rest are dropped, and readOn takes over.
func (p *pager) readAhead() error {
	n := p.partitionsWanted()
	starts := p.table.Starts(p.cursor.Hash, p.page.LastHash(), int(n))
	replies := make([]chan *wire.Reply, len(starts))
	for i, start := range starts {
		ahead := p.cursor
		ahead.Advance(&wire.ReadResult{Stop: wire.ReadResult_PARTITION, NextHash: start})
		compiled, err := ahead.Compile(p.bytes, p.itemsLeft(), 1+2*p.bytesLeft()/n)
		if err != nil {
			return err
		}
		compiled.PageStep, compiled.PageAgeNs = wire.PageStep_LATER_READ, int64(time.Since(p.began))
		replies[i] = make(chan *wire.Reply, 1)
		p.table.Send(compiled, p.deadline(), nil, func(reply *wire.Reply) { replies[i] <- reply })
	}
	for i, start := range starts {
		if p.state != pageOpen || p.cursor.Hash != start { // the partitions are not what the router thought
			break
		}
		if err := p.prepareToWait(); err != nil {
			return err
		}
		reply, result := <-replies[i], new(wire.ReadResult)
		if p.read(&p.table, reply, result) != nil || !p.hasRoomFor(result) {
			p.crossed = 0
			break
		}
		if err := p.accept(result, len(reply.Body)); err != nil {
			return err
		}
	}
	return nil
}

// partitionsWanted is how many more the page would take if they were like those that it has crossed, and no more than those.
func (p *pager) partitionsWanted() uint32 {
	if p.latest.GetStop() != wire.ReadResult_PARTITION {
		return 0
	}
	n := min(mostReadsAhead, uint64(p.crossed), uint64(p.crossed)*uint64(p.bytesLeft())/uint64(1+p.bytes))
	if p.page.Limit > 0 {
		n = min(n, uint64(p.crossed)*uint64(p.itemsLeft())/uint64(1+p.scanned))
	}
	return uint32(n)
}

func (p *pager) bytesLeft() uint32 { return p.size - min(p.bytes, p.size) }

func (p *pager) hasRoomFor(result *wire.ReadResult) bool {
	complete := result.Stop == wire.ReadResult_PARTITION || result.Stop == wire.ReadResult_END
	return complete && p.bytes+result.Bytes < result.PageBytes && (p.page.Limit == 0 || uint32(len(result.Items)) < p.itemsLeft())
}
