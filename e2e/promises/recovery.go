package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A CopyKind says how a Copy was made.
type CopyKind string

const (
	Restored    CopyKind = "restore"
	Exported    CopyKind = "export"
	Incremental CopyKind = "incremental export"
	Imported    CopyKind = "import" // of an export
)

// A Copy is all of a table as of one moment of a span, which is an instant if the caller named a second.
type Copy struct {
	Span
	Kind  CopyKind
	Table string
	From  Time `json:",omitempty"` // of an incremental export, which has only what has changed since
	Items []Change
}

func (c *Copy) String() string { return fmt.Sprintf("the %s of %s as of %v", c.Kind, c.Table, c.Span) }

func (r *Run) recordCopy(c *Copy) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Copies = append(r.record.Copies, c)
}

func (r *Run) instant(second int64) Span {
	return Span{r.moment(float64(second)), r.moment(float64(second))}
}

// second returns the one in which a time of the run falls.
func (r *Run) second(t Time) int64 { return r.began.Add(t).Unix() }

func (r *Run) switchRecovery(table string, on bool) {
	a, _ := r.admin("UpdateContinuousBackups", object{"TableName": table, "PointInTimeRecoverySpecification": object{"PointInTimeRecoveryEnabled": on}}, nil)
	r.judge(131, a.Outcome == Done, "turning recovery of %s to %v: %s %s", table, on, a.Outcome, a.Reason)
	r.awaitStatus(131, table, "ACTIVE")
}

// window returns the seconds that all the tables can be restored to. If there are none, latest is before earliest.
func (r *Run) window(tables ...string) (earliest, latest int64) {
	earliest, latest = 1, time.Now().Unix()
	for _, table := range tables {
		var reply struct {
			ContinuousBackupsDescription struct {
				PointInTimeRecoveryDescription struct{ EarliestRestorableDateTime, LatestRestorableDateTime float64 }
			}
		}
		r.admin("DescribeContinuousBackups", object{"TableName": table}, &reply)
		d := reply.ContinuousBackupsDescription.PointInTimeRecoveryDescription
		earliest, latest = max(earliest, int64(d.EarliestRestorableDateTime)), min(latest, int64(d.LatestRestorableDateTime))
	}
	return earliest, latest
}

// awaitRestorable waits until the tables' restorable times have reached the next second, and returns that.
func (r *Run) awaitRestorable(tables ...string) (second int64) {
	second = time.Now().Unix() + 1
	r.judge(131, r.await(3*time.Minute, func() bool {
		time.Sleep(200 * time.Millisecond)
		earliest, latest := r.window(tables...)
		second = max(second, earliest)
		return latest >= second
	}), "%v can't be restored to three minutes ago", tables)
	return second
}

// readCopy records and deletes a table that has been made from another.
func (r *Run) readCopy(name string, c *Copy) {
	var whole bool
	if c.Items, whole = r.scan(name, c.Table); whole {
		r.recordCopy(c)
	}
	r.admin("DeleteTable", object{"TableName": name}, nil)
}

// restoreTo asks for a fraction more than the second, which must be rounded down.
func (r *Run) restoreTo(table string, second int64) {
	name := fmt.Sprint(table, "-at-", r.serial.Add(1))
	a, doubt := r.admin("RestoreTableToPointInTime", object{"SourceTableName": table, "TargetTableName": name, "RestoreDateTime": float64(second) + 0.9}, nil)
	if !r.judge(131, a.Outcome == Done || doubt && a.is("TableAlreadyExistsException"), "a restore of %s to %v: %s %s", table, r.instant(second), a.Outcome, a.Reason) || !r.awaitStatus(131, name, "ACTIVE") {
		return
	}
	r.readCopy(name, &Copy{Span: r.instant(second), Kind: Restored, Table: table})
}

// A transfer is the description of an export or an import.
type transfer struct {
	ExportArn, ImportArn, ExportStatus, ImportStatus string
	ExportManifest, FailureCode, FailureMessage      string
	ItemCount                                        int
}

// transfer starts an export or an import, and reports whether it was completed.
func (r *Run) transfer(promise int, name string, body object) (t transfer, completed bool) {
	var reply struct{ ExportDescription, ImportTableDescription *transfer }
	reply.ExportDescription, reply.ImportTableDescription = &t, &t
	body["ClientToken"] = fmt.Sprint("transfer-", r.serial.Add(1))
	if a, _ := r.admin(name, body, &reply); !r.judge(promise, a.Outcome == Done, "%s %v: %s %s", name, body, a.Outcome, a.Reason) {
		return t, false
	}
	r.await(4*time.Minute, func() bool {
		if time.Sleep(200 * time.Millisecond); name == "ImportTable" {
			r.admin("DescribeImport", object{"ImportArn": t.ImportArn}, &reply)
		} else {
			r.admin("DescribeExport", object{"ExportArn": t.ExportArn}, &reply)
		}
		return t.ExportStatus+t.ImportStatus != "IN_PROGRESS"
	})
	return t, r.judge(promise, t.ExportStatus+t.ImportStatus == "COMPLETED", "%s %v is %+v", name, body, t)
}

func (c *Cluster) exports() string { return filepath.Join(c.dir, "exports") }

// jsonLines decodes a file of an export.
func jsonLines[T any](path string) (lines []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if text, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	for decoder := json.NewDecoder(text); ; {
		var line T
		if err := decoder.Decode(&line); err == io.EOF {
			return lines, nil
		} else if err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
}

// export records what an export's manifests lead to, and returns its folder, or "". A copy with no span gets that of the export.
func (r *Run) export(c *Copy, body object) (folder string) {
	promise, began := map[CopyKind]int{Exported: 135, Incremental: 136}[c.Kind], r.now()
	body["TableArn"], body["S3Bucket"], body["S3Prefix"] = r.describe(c.Table).TableArn, "exports", c.Table
	t, completed := r.transfer(promise, "ExportTableToPointInTime", body)
	if !completed {
		return ""
	}
	if c.Span == (Span{}) {
		c.Span = Span{began, r.now()}
	}
	type manifest struct{ ManifestFilesS3Key, DataFileS3Key string }
	sound := func(err error) bool { return r.judge(promise, err == nil, "%v: %v", c, err) }
	summary, err := jsonLines[manifest](filepath.Join(r.exports(), t.ExportManifest))
	if !sound(err) || !r.judge(promise, len(summary) == 1, "%v has %d summaries", c, len(summary)) {
		return ""
	}
	files, err := jsonLines[manifest](filepath.Join(r.exports(), summary[0].ManifestFilesS3Key))
	sound(err)
	for _, file := range files {
		lines, err := jsonLines[images](filepath.Join(r.exports(), file.DataFileS3Key))
		sound(err)
		for _, line := range lines {
			c.Items = append(c.Items, line.change(c.Table))
		}
	}
	r.judge(promise, t.ItemCount == len(c.Items), "%v counts %d items, and has %d", c, t.ItemCount, len(c.Items))
	r.recordCopy(c)
	return filepath.Dir(t.ExportManifest)
}

// importTable makes an on-demand table with the keys of another, and reports whether that was completed.
func (r *Run) importTable(name string, like *Table, prefix, compression string) bool {
	parameters := definition(name, like.Sorted)
	parameters["BillingMode"] = "PAY_PER_REQUEST"
	_, completed := r.transfer(137, "ImportTable", object{"InputFormat": "DYNAMODB_JSON", "InputCompressionType": compression,
		"S3BucketSource": object{"S3Bucket": "exports", "S3KeyPrefix": prefix}, "TableCreationParameters": parameters})
	return completed && r.awaitStatus(137, name, "ACTIVE")
}

// recoverable returns the tables that have both a stream and recovery.
func (r *Run) recoverable() (tables []*Table, names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range r.followed {
		tables, names = append(tables, t), append(names, t.Name)
	}
	return tables, names
}

// goBack restores and exports the tables as of one second, imports the exports, and exports what has changed since an earlier second.
func (r *Run) goBack(tables []*Table, earlier, second int64) {
	each(tables, func(t *Table) {
		each([]func(){
			func() { r.restoreTo(t.Name, second) },
			func() {
				c, name := &Copy{Span: r.instant(second), Kind: Exported, Table: t.Name}, fmt.Sprint(t.Name, "-imported-", r.serial.Add(1))
				if folder := r.export(c, object{"ExportTime": second}); folder != "" && len(c.Items) > 0 && r.importTable(name, t, folder+"/data/", "GZIP") {
					r.readCopy(name, &Copy{Span: c.Span, Kind: Imported, Table: t.Name})
				}
			},
			func() {
				if earlier < second {
					r.export(&Copy{Span: r.instant(second), From: r.instant(earlier).Start, Kind: Incremental, Table: t.Name}, object{"ExportType": "INCREMENTAL_EXPORT",
						"IncrementalExportSpecification": object{"ExportFromTime": earlier, "ExportToTime": second, "ExportViewType": "NEW_AND_OLD_IMAGES"}})
				}
			},
		}, func(step func()) { step() })
	})
}

// follow turns on a table's stream, and then its recovery. The stream gives the order by which its copies are judged.
func (r *Run) follow(t *Table) {
	if r.stream(t) == nil {
		return
	}
	r.switchRecovery(t.Name, true)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followed = append(r.followed, t); len(r.followed) > 1 {
		return
	}
	random := r.source("recovery")
	r.repeat(func() { // under whatever faults there are
		r.rest(between(random, 4, 8))
		tables, names := r.recoverable()
		if earliest, latest := r.window(names...); earliest <= latest && !r.stopping.Load() {
			second := max(earliest, latest-random.Int64N(3))
			r.goBack(tables, max(earliest, second-1-random.Int64N(10)), second)
			r.export(&Copy{Kind: Exported, Table: pick(random, names)}, object{})
		}
	})
}

// endFollowing restores seconds in which faults began or ended, and the last. It then closes the streams, and has replicas compared.
func (r *Run) endFollowing() {
	tables, names := r.recoverable()
	if len(tables) == 0 {
		each(r.record.Streams, r.endStream)
		return
	}
	last := r.awaitRestorable(names...)
	earliest, _ := r.window(names...)
	seconds := slices.Clone(r.secondsToRestore)
	for _, i := range r.random.Perm(len(r.record.Outages)) {
		o := r.record.Outages[i]
		if second := r.second(pick(r.random, []Time{o.Start, min(o.End, r.now())})) + 1; earliest <= second && second < last && len(seconds) < 4 {
			seconds = append(seconds, second)
		}
	}
	for _, second := range seconds {
		each(names, func(name string) { r.restoreTo(name, second) })
	}
	r.goBack(tables, earliest, last)
	r.judge(131, slices.ContainsFunc(r.record.Copies, func(c *Copy) bool { return c.Kind == Restored && c.Span == r.instant(last) }), "the latest restorable time was not restored")
	each(r.record.Streams, r.endStream)
	out, err := r.cli(time.Minute, "compare", "--secrets", r.secrets(), "--table", strings.Join(names, ","), r.nodes[0].Address)
	r.judge(143, err == nil, "compare: %v: %s", err, out)
}
