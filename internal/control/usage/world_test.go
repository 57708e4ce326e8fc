package usage

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/client"
	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// midnight is when every world begins.
const midnight = 20_000 * day

// A world is three control processes' folders, a catalog and a clock, around a real ledger.
type world struct {
	testing.TB
	now     int64
	disks   []*disk
	tables  map[uint64]*wire.Table
	index   *wire.UsageIndex
	crash   func(commit func()) // if set, takes the next Commit's place, which then fails
	ledger  *Ledger
	term    context.Context
	endTerm func()
}

// A disk is a folder whose process can be down.
type disk struct {
	*Folder
	mu   sync.Mutex
	down bool
}

func (d *disk) setDown(down bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.down = down
}

func unlessDown[In, Out any](ctx context.Context, d *disk, call func(context.Context, In) (*Out, error), in In) (*Out, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.down {
		return nil, errors.New("it is down")
	}
	return call(ctx, in)
}

func (d *disk) PutUsageFile(ctx context.Context, in *wire.UsageContents, _ ...grpc.CallOption) (*wire.UsageFile, error) {
	return unlessDown(ctx, d, d.Folder.PutUsageFile, in)
}

func (d *disk) GetUsageFile(ctx context.Context, in *wire.UsageFile, _ ...grpc.CallOption) (*wire.UsageContents, error) {
	return unlessDown(ctx, d, d.Folder.GetUsageFile, in)
}

func (d *disk) KeepUsageFiles(ctx context.Context, in *wire.UsageIndex, _ ...grpc.CallOption) (*wire.UsageFileList, error) {
	return unlessDown(ctx, d, d.Folder.KeepUsageFiles, in)
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, now: midnight, tables: map[uint64]*wire.Table{}}
	for range 3 {
		d := &disk{Folder: &Folder{Path: filepath.Join(t.TempDir(), "usage"), Spare: func() int64 { return 0 }}}
		t.Cleanup(func() { d.setDown(true) }) // the last of a save's three copies may still be on its way
		w.disks = append(w.disks, d)
	}
	w.elect(0)
	return w
}

func (w *world) elect(process int) {
	var files Files
	for i := range w.disks {
		files = append(files, w.disks[(process+i)%len(w.disks)])
	}
	w.term, w.endTerm = context.WithCancel(w.Context())
	w.ledger = Open(w.index.CloneVT(), w, files, func() int64 { return w.now })
}

func (w *world) Tables() []*wire.Table       { return slices.Collect(maps.Values(w.tables)) }
func (w *world) Find([]uint64) []*wire.Table { return nil }

func (w *world) Commit(_ context.Context, index *wire.UsageIndex) error {
	commit := func() { w.index = index.CloneVT() }
	if crash := w.crash; crash != nil {
		w.crash = nil
		crash(commit)
		w.endTerm()
		return w.term.Err()
	}
	commit()
	return nil
}

func (w *world) create(id uint64, name, team string, bytes int64) {
	w.tables[id] = &wire.Table{Id: id, Name: name, CreatedMs: w.now, Bytes: bytes, Tags: map[string]string{"team": team}}
}

func (w *world) delete(id uint64) {
	w.ledger.Remember([]*wire.Table{w.tables[id]})
	delete(w.tables, id)
}

func (w *world) save() { w.ledger.save(w.term) }

func (w *world) page(request *wire.UsageRequest) *wire.UsagePage {
	w.Helper()
	request = request.CloneVT()
	if request.Patterns == nil {
		request.Patterns = []string{"*"}
	}
	if request.UntilMs == 0 {
		request.FromMs, request.UntilMs = midnight, w.now+1
	}
	if request.Limit == 0 {
		request.Limit = wire.MaxUsageRows
	}
	page, err := answerQuery(w.Context(), w.now, w.ledger.index.Load(), w.ledger.files, request)
	if err != nil {
		w.Fatal(err)
	}
	return page
}

// want compares each row's hour, name, writes, bytes and lasting gaps.
func (w *world) want(request *wire.UsageRequest, rows ...string) {
	w.Helper()
	var got []string
	for _, r := range w.page(request).Rows {
		text := fmt.Sprintf("%s %v units %d bytes", r.Place.Name, r.Writes, r.Bytes)
		if request.Hourly {
			text = fmt.Sprintf("%dh %s", (r.Place.HourMs-midnight)/hour, text)
		}
		for kind := wire.UsageGap_ROUTER; kind <= wire.UsageGap_TAGS; kind++ {
			if r.Gaps&kind.Bit() != 0 {
				text += " " + kind.String()
			}
		}
		got = append(got, text)
	}
	if !slices.Equal(got, rows) {
		w.Errorf("got  %q\nwant %q", got, rows)
	}
}

// A router is a real backlog and meter.
type router struct {
	*client.Backlog
	w     *world
	meter traffic.Meter
	since int64
}

func (w *world) router(address string) *router {
	r := &router{Backlog: client.NewBacklog(address, time.UnixMilli(w.now)), w: w, since: w.now}
	r.report()
	return r
}

func (r *router) write(table uint64, units uint32) {
	r.meter.Counter("", table).Charge(true, units, false, nil)
}

func (r *router) cut(last bool) {
	slot := r.meter.TakeUnits()
	slot.FromMs, slot.UntilMs, r.since = r.since, r.w.now, r.w.now
	r.Add(slot, last)
}

// send returns nil for a last report, since it doesn't wait for the save.
func (w *world) send(report *wire.UsageReport) *wire.UsageReportAck {
	impatient, giveUp := context.WithCancel(w.term)
	giveUp()
	ack, err := w.ledger.Hear(impatient, report)
	if err != nil && !report.Last {
		w.Fatal(err)
	}
	return ack
}

// report makes two tries, since a new term's first answer may only say where to begin.
func (r *router) report() (caughtUp bool) {
	for range 2 {
		ack := r.w.send(r.Report())
		caughtUp = ack == nil || r.Hear(ack)
	}
	return caughtUp
}

// pass lets slots go by, in which the routers report, and saves before each hour ends, and at the end.
func (w *world) pass(span int64, routers ...*router) {
	for end := w.now + span; w.now < end; {
		w.now += slotSpan
		for _, r := range routers {
			r.cut(false)
			r.report()
		}
		if w.now == end || (w.now+slotSpan)%hour == 0 {
			w.save()
		}
	}
}
