package backups

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// baseNote names the note from which pruning too learns what an export needs.
const baseNote = "base"

// prepareExport returns what begins the export. Its time may be too recent to be restored, and the job then waits.
func (ts *Transfers) prepareExport(ctx context.Context, call uint64, by string, t *wire.Transfer) (func(*controller.Controller, time.Duration) error, error) {
	if strings.Contains(strings.ToLower("/"+strings.TrimSuffix(t.Prefix, "/")), strings.ToLower("/"+wire.ExportsFolder+"/")) { // some file systems ignore case
		return nil, status.Errorf(codes.InvalidArgument, "an S3Prefix may not lead into a folder named %s, which holds other exports", wire.ExportsFolder)
	}
	shipper, probed, foundUs := ts.m.Pasts.shipper, uint64(0), uint64(0)
	if t.AtS == 0 { // within the call, so that the export lacks what its caller writes next
		ctx, cancel := context.WithTimeout(ctx, catchUpLimit)
		defer cancel()
		probed, foundUs = shipper.probeNow(ctx, t.Table)
	}
	if named := max(t.AtS, t.FromS); named != 0 {
		if err := shipper.awaitClock(ctx)(named); err != nil {
			return nil, err
		}
	}
	presentS, foundS := max(t.StartedMs/1000, shipper.present()), shipper.secondOf(foundUs)
	own, err := ts.m.Pasts.own(ctx)
	return func(c *controller.Controller, now time.Duration) error {
		table, err := c.DescribeTable(t.Table)
		switch {
		case err != nil:
			return err
		case table.GetRecoveryDays() == 0:
			return status.Errorf(codes.Unimplemented, "Point in time recovery is not enabled for table '%s'", t.Table)
		case max(t.AtS, t.FromS) > max(presentS+1, foundS): // a second is for the caller's clock
			return status.Error(codes.OutOfRange, "the time of the export is in the future")
		}
		if t.TableId = table.Id; probed == table.Id {
			t.LeastS = shipper.leastSecond(t, foundUs)
		}
		if _, err := exportedSecond(shipped.Find(own.manifest, table.Id), t); err != nil {
			return status.Error(codes.OutOfRange, err.Error())
		}
		return c.Backups.BeginExport(now, call, by, &wire.Backup{Id: t.Id, Table: &wire.Table{Name: t.Table, Id: table.Id}, Transfer: t})
	}, err
}

// leastSecond takes what a probe has found.
func (s *Shipper) leastSecond(t *wire.Transfer, foundUs uint64) int64 {
	if foundUs == 0 {
		return 0
	}
	return max(s.secondOf(foundUs), t.FromS)
}

// exportedSecond returns the time of an export once that can be restored, and until then zero. The table is nil if nothing has been shipped.
func exportedSecond(table *wire.ShippedTable, t *wire.Transfer) (int64, error) {
	at, windows := t.EarliestSecond(), shipped.Windows(table)
	if len(windows) == 0 && t.AtS == 0 && t.FromS == 0 {
		return 0, nil
	}
	holding := func(second int64) (last int) { // as shipped.Start chooses
		last = -1
		for i, w := range windows {
			if w.Contains(second) {
				last = i
			}
		}
		return last
	}
	if at == 0 && (t.FromS == 0 || len(windows) > 0 && t.FromS >= windows[len(windows)-1].From) {
		return 0, nil
	}
	if n := len(windows); n > 0 && at != 0 {
		if t.AtS == 0 && holding(at) < 0 {
			at = max(at, windows[n-1].From)
		}
		first := cmp.Or(t.FromS, at)
		if i := holding(at); i >= 0 && i == holding(first) && first >= windowsOf(table)[0].FirstS {
			return at, nil
		} else if at > windows[n-1].To && first >= windows[n-1].From {
			return 0, nil
		}
	}
	return 0, fmt.Errorf(`the times of the export must be within one stretch of restorable times. "heatsink backups %s" lists those`, t.Table)
}

// export is all the work of such a job.
func (ts *Transfers) export(ctx context.Context, job *wire.BackupJob) error {
	t, err := ts.ended(ctx, job)
	if t == nil && err == nil {
		t = job.Backup.Transfer.CloneVT()
		if err = ts.writeExport(ctx, job, t); err != nil {
			f, final := ts.failureOf(ctx, job, err)
			if !final {
				return err
			}
			t.Status, t.EndedMs, t.FailureCode, t.Failure = wire.Transfer_FAILED, ts.date(), f.code, f.why
		}
		last := ts.m.Pasts.shipper.Manifest()
		t.Line, t.Round = last.GetLine(), last.GetRound()
		err = ts.m.store.PutTransfer(ctx, t)
	}
	if err == nil {
		ts.deleteNotes(ctx, job)
	}
	return err
}

func (ts *Transfers) writeExport(ctx context.Context, job *wire.BackupJob, t *wire.Transfer) error {
	place, err := ts.places.of(t)
	if err != nil {
		return err
	}
	if err := place.Put(ctx, t.ExportKey(itemfile.StartedName), nil); err != nil {
		return err
	}
	// The base is noted, since a later one would cut the table into other parts.
	base, err := noted(ctx, ts.m.store, t.Id, baseNote, func() (*wire.Backup, error) { return ts.awaitBase(ctx, job) })
	if err != nil {
		return err
	}
	t.AtS, t.LeadS = base.Point.AtS, base.Point.LeadS
	manifest, err := ts.m.store.Manifest(ctx, base)
	if err != nil {
		return err
	}
	fold, err := foldOf(ctx, ts.m.store, base.Point)
	if err != nil {
		return err
	}
	groups := exportParts(manifest, fold.Sections, sectionBytesInCall)
	parts, err := ts.eachPart(ctx, job, len(groups), "InternalError", func(ctx context.Context, agent wire.BackupAgentClient, part int) (*wire.TransferPart, error) {
		segments := groups[part]
		sections := overlapping(fold.Sections, keyspace.Range{First: segments[0].First, Last: segments[len(segments)-1].Last})
		source := &wire.LoadRequest{Url: ts.m.store.url, Backup: base.Id, Segment: segments[0], Fold: &wire.Fold{LaterSegments: segments[1:], Sections: sections}}
		return agent.WriteFiles(ctx, &wire.WriteFilesRequest{Source: source, Place: place.url, Transfer: t, Keys: keysOf(base.Table)})
	})
	if err != nil {
		return err
	}
	// So is the end, since a write-once bucket takes a manifest again only if it is the same.
	ended, err := noted(ctx, ts.m.store, t.Id, "end", func() (*wire.Transfer, error) { return &wire.Transfer{EndedMs: ts.date()}, nil })
	if err != nil {
		return err
	}
	t.Status, t.EndedMs = wire.Transfer_COMPLETED, ended.EndedMs
	return writeManifests(ctx, place, t, parts)
}

// awaitBase returns the base of the export's first time, with the point of its last.
func (ts *Transfers) awaitBase(ctx context.Context, job *wire.BackupJob) (*wire.Backup, error) {
	t, store := job.Backup.Transfer.CloneVT(), shipped.In(ts.m.store.Archive)
	probe, stop := ts.m.Pasts.shipper.startProbe(t.TableId)
	defer stop()
	for {
		t.LeastS = cmp.Or(t.LeastS, ts.m.Pasts.shipper.leastSecond(t, probe.foundUs.Load()))
		var ending wire.ShippedTable_Ending // first, or the last round might come between the two
		err := ts.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
			ending = c.Shipping.Ending(t.TableId)
			return nil
		})
		own, unread := ts.m.Pasts.own(ctx)
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		table := shipped.Find(own.manifest, t.TableId)
		at, err := exportedSecond(table, t)
		ahead := ts.m.Pasts.shipper.misdatedUntil(table)
		switch {
		case err != nil && own.manifest != nil:
			return nil, failure{"InvalidExportTimeException", err.Error()}
		case at == 0 && ending != wire.ShippedTable_NOT_ENDED:
			return nil, failure{"PointInTimeRecoveryUnavailableException", "the table was deleted, or its recovery was turned off, before the time of the export could be restored"}
		case at == 0 && ahead != "": // which may last for days, so the export must be able to give up
			return nil, errors.New("the table's " + ahead)
		case at == 0:
			if ts.m.note(job, nil); !wait.For(ctx, firstPause) {
				return nil, ctx.Err()
			}
			continue
		}
		base, first, err := store.Start(ctx, table, cmp.Or(t.FromS, at))
		_, last, lastErr := store.Start(ctx, table, at)
		if err := cmp.Or(err, lastErr); err != nil {
			return nil, err
		}
		base.Point = &wire.RestorePoint{AtS: at, LeadS: shipped.LeadAt(table, at), LastLink: last.Last, AfterLink: first.After}
		return base, nil
	}
}

// writeManifests ends an export as DynamoDB does, once it has seen that every file is there. It adds up the transfer's counts.
func writeManifests(ctx context.Context, place Place, t *wire.Transfer, parts []*wire.TransferPart) error {
	sizes, err := place.List(ctx, path.Dir(t.DataKey("any")))
	if err != nil {
		return err
	}
	var list []byte
	for _, part := range parts {
		t.Add(part)
		for _, file := range part.Files {
			if sizes[file.Key] != file.Size {
				return failure{"InternalError", file.Key + " has been deleted or changed since it was written"}
			}
			line, _ := json.Marshal(itemfile.ListedFile{ // it holds only strings and numbers
				ItemCount: file.Items, MD5Checksum: base64.StdEncoding.EncodeToString(file.Md5), ETag: fmt.Sprintf("%x", file.Md5), DataFileS3Key: file.Key,
			})
			list = append(append(list, line...), '\n')
		}
	}
	put := func(name string, text []byte) error {
		sum := md5.Sum(text)
		if err := place.Put(ctx, t.ExportKey(strings.TrimSuffix(name, "json")+"md5"), base64.StdEncoding.AppendEncode(nil, sum[:])); err != nil {
			return err
		}
		return place.Put(ctx, t.ExportKey(name), text)
	}
	if err := put(itemfile.ManifestName, list); err != nil {
		return err
	}
	return put(itemfile.SummaryName, summaryOf(t))
}

func summaryOf(t *wire.Transfer) []byte {
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format("2006-01-02T15:04:05.000Z") }
	summary := map[string]any{
		"version": "2020-06-30", "exportType": "FULL_EXPORT", "exportTime": date(t.AtS * 1000),
		"exportArn": t.ARN(), "tableArn": t.TableArn, "tableId": wire.TableUUID(t.TableId), "startTime": date(t.StartedMs), "endTime": date(t.EndedMs),
		"s3Bucket": t.Bucket, "s3Prefix": t.Prefix, "manifestFilesS3Key": t.ExportKey(itemfile.ManifestName),
		"billedSizeBytes": t.Bytes, "itemCount": t.Items, "outputFormat": t.Format.String(),
	}
	if t.FromS != 0 {
		delete(summary, "exportTime")
		summary["version"], summary["exportType"], summary["outputView"] = "2023-08-01", "INCREMENTAL_EXPORT", t.View()
		summary["exportFromTime"], summary["exportToTime"] = date(t.FromS*1000), date(t.AtS*1000)
	}
	text, _ := json.Marshal(summary) // likewise
	return text
}
