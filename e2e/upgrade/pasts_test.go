package upgrade

import (
	"fmt"
	"math"
	"path"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// A history lasts 35 days, so no fixture can hold one: the release itself writes it anew.
func TestTheHistoriesAndExportsOfRelease05OpenWhole(t *testing.T) {
	t.Parallel()
	s := start(t, clustertest.Release(t, release05), cluster.Config{Backups: "file://" + t.TempDir(), Flags: map[cluster.Role][]string{
		cluster.Control: {"--ship-every=500ms", "--exports=file://" + filepath.Join(t.TempDir(), "exports")},
	}}, 1)
	db := callerOf(t, s.Machines.Cluster, 0)
	shape := func(name string) Fields {
		return Fields{
			"TableName": name, "BillingMode": "PAY_PER_REQUEST",
			"AttributeDefinitions": []Fields{{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "N"}},
			"KeySchema":            sortedBy("sk"),
		}
	}
	db.create("saves", shape("saves"))
	db.must("UpdateContinuousBackups", Fields{"TableName": "saves", "PointInTimeRecoverySpecification": Fields{"PointInTimeRecoveryEnabled": true}})
	db.awaitRestorable("saves", 1)

	// Each moment has items of its own, and is a second away from any write.
	type moment struct {
		second float64
		items  []any
	}
	var moments []moment
	write := func() {
		for i := range 10 {
			db.must("PutItem", Fields{"TableName": "saves", "Item": saveKey(20*(10*len(moments)+i) + 1)})
		}
		m := moment{math.Ceil(float64(time.Now().UnixMilli())/1000) + 1, db.scan("saves")}
		wait.For(t.Context(), time.Until(time.Unix(int64(m.second)+1, 0)))
		moments = append(moments, m)
	}
	write()
	db.awaitRestorable("saves", moments[0].second)
	export := dig(db.must("ExportTableToPointInTime", Fields{"TableArn": "saves", "S3Bucket": "exports", "ExportTime": moments[0].second}), "ExportDescription", "ExportArn")
	db.await("DescribeExport", Fields{"ExportArn": export}, "COMPLETED", "ExportDescription", "ExportStatus")

	for n := range zones {
		Check(t, s.restart(Patiently(t), s.newer, s.zone(n)...))
	}
	write()
	db.finishUpgrade()
	write()

	for i, m := range moments {
		name := "restored-" + string(rune('a'+i))
		db.awaitRestorable("saves", m.second)
		db.must("RestoreTableToPointInTime", Fields{"SourceTableName": "saves", "TargetTableName": name, "RestoreDateTime": m.second})
		if db.awaitActive(name); !reflect.DeepEqual(db.scan(name), m.items) {
			t.Errorf("moment %d had %v, and is restored as %v", i, m.items, db.scan(name))
		}
	}
	imported := dig(db.must("ImportTable", Fields{
		"S3BucketSource": Fields{"S3Bucket": "exports", "S3KeyPrefix": "AWSDynamoDB/" + path.Base(export.(string)) + "/data/"},
		"InputFormat":    "DYNAMODB_JSON", "InputCompressionType": "GZIP", "TableCreationParameters": shape("imported"),
	}), "ImportTableDescription", "ImportArn")
	db.await("DescribeImport", Fields{"ImportArn": imported}, "COMPLETED", "ImportTableDescription", "ImportStatus")
	if got := db.scan("imported"); !reflect.DeepEqual(got, moments[0].items) {
		t.Errorf("the export of %v is imported as %v", moments[0].items, got)
	}
}

func (c caller) awaitRestorable(table string, second float64) {
	c.t.Helper()
	Check(c.t, workload.Until(Patiently(c.t), func() error {
		recovery := dig(c.must("DescribeContinuousBackups", Fields{"TableName": table}), "ContinuousBackupsDescription", "PointInTimeRecoveryDescription")
		if latest, _ := dig(recovery, "LatestRestorableDateTime").(float64); latest < second {
			return fmt.Errorf("%s has %v, and not %.0f", table, recovery, second)
		}
		return nil
	}))
}
