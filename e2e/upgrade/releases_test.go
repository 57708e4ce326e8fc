package upgrade

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/level"
)

// A release is an earlier build. Its fixture is what kill -9 left of a small cluster: secrets, folders and backups.
type release struct {
	commit   string
	port     int // members are known by their addresses, so each fixture has ports of its own, from here up
	controls int
	opens    bool
	level    level.Level // zero before there were any
}

const release03, release04, release05 = "abcc0f6f", "539f7ade", "be649a7d"

var releases = []release{
	{"d4b09e7", 7400, 1, false, 0}, // 0.1
	{"c80e2ca", 7450, 1, true, 0},  // 0.2
	{"8412c88", 7500, 1, true, 0},  // 0.2, with wire version 3
	{"2ebfe65", 7550, 3, true, 0},  // the last build without levels
	{"6f839f66", 7600, 1, true, 2},
	{release03, 7650, 1, true, 3},
	{release04, 7700, 3, true, 4},
	{release05, 7750, 3, true, 5},
}

func (r release) fixture() string { return filepath.Join("testdata", r.commit+".zip") }

func (r release) config(t *testing.T, dir string) cluster.Config {
	cfg := cluster.Config{Dir: dir}
	if r.opens {
		var err error
		cfg.Backups, err = bucket.FolderURL(filepath.Join(dir, "backups"))
		Check(t, err)
		Check(t, os.MkdirAll(filepath.Join(dir, "backups"), 0o700))
	}
	return cfg
}

// eachRelease gives the test a folder with the fixture in it, and its ports.
func eachRelease(t *testing.T, opens bool, test func(t *testing.T, r release, dir string)) {
	for _, r := range releases {
		if r.opens != opens {
			continue
		}
		t.Run(r.commit, func(t *testing.T) {
			t.Parallel()
			test(t, r, r.unpack(t))
		})
	}
}

func (r release) unpack(t *testing.T) string {
	Check(t, workload.Until(Patiently(t), func() error { // copies of the test take turns
		turn, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", r.port))
		if err == nil {
			t.Cleanup(func() { turn.Close() })
		}
		return err
	}))
	if *recordWith != "" {
		t.Run("recording", r.record)
	}
	fixture, err := zip.OpenReader(r.fixture())
	Check(t, err)
	defer fixture.Close()
	dir := t.TempDir()
	Check(t, os.CopyFS(dir, fixture))
	return dir
}

// passing are the parts of an answer that a restart may change.
var passing = []string{"ItemCount", "TableSizeBytes", "IndexSizeBytes", "Leader", "Healthy", "Items", "Bytes", "Load", "SplitReason", "WaitingFor"}

// lost says what is missing from a later answer, or has changed. It may have more fields.
func lost(was, is any, path string) (losses []string) {
	object, isObject := was.(Fields)
	list, isList := was.([]any)
	now, _ := is.([]any)
	switch {
	case strings.HasSuffix(path, "/TableId") && !strings.Contains(was.(string), "-"): // 0.2 didn't show it as a UUID
	case isObject && !strings.Contains(path, "items of"):
		for name, value := range object {
			if !slices.Contains(passing, name) {
				losses = append(losses, lost(value, dig(is, name), path+"/"+name)...)
			}
		}
	case isList && len(list) == len(now):
		for i := range list {
			losses = append(losses, lost(list[i], now[i], fmt.Sprint(path, "/", i))...)
		}
	case !reflect.DeepEqual(was, is):
		losses = append(losses, fmt.Sprintf("%s was %.200s, and is %.200s", path, fmt.Sprint(was), fmt.Sprint(is)))
	}
	return losses
}

func TestTheFoldersSecretsAndBackupsOfEarlierReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	eachRelease(t, true, func(t *testing.T, r release, dir string) {
		var was answers
		text, err := os.ReadFile(filepath.Join(dir, answersFile))
		Check(t, err)
		Check(t, json.Unmarshal(text, &was))
		c := clustertest.Start(t, r.config(t, dir))
		db := callerOf(t, c, 0)
		want := func(what string, was, is any) {
			t.Helper()
			for _, loss := range lost(was, is, what) {
				t.Error(loss)
			}
		}

		want("a write that is sent again", was.AddedOnce, db.under("once").must("UpdateItem", addOnce))
		if r.level >= 4 {
			db.must("TransactWriteItems", joinings[0])
			cancelled, _ := db.call("TransactWriteItems", joinings[1])
			want("a cancelled transaction that is sent again", was.Cancelled, dig(cancelled, "CancellationReasons"))
		}
		want("", was.Said, db.survey())
		want("items of a guest", was.Said["items of sessions"], db.as(was.Guest).scan("sessions"))
		if _, failure := db.as(was.Revoked).call("Scan", Fields{"TableName": "sessions"}); !strings.HasSuffix(failure, "UnrecognizedClientException") {
			t.Errorf("a revoked key gets %q", failure)
		}
		db.restore(was.Backup, "restored-later")
		want("items of the backup", was.BackedUp, db.scan("restored-later"))
		if r.level >= level.Oldest { // such a cluster keeps its level until an operator finishes the upgrade
			db.await("Heatsink.DescribeUpgrade", Fields{}, float64(r.level), "Level")
			db.finishUpgrade()
			// Control's next review gives a table on demand its new budgets.
			db.await("DescribeTable", Fields{"TableName": "members"}, 12000.0, "Table", "WarmThroughput", "ReadUnitsPerSecond")
		}
		db.await("Heatsink.DescribeUpgrade", Fields{}, float64(level.Newest), "Level")

		// What this release has made of the folders opens too, and every partition takes writes.
		for i := range 20 {
			db.must("PutItem", Fields{"TableName": "saves", "Item": saveKey(2000 + i)})
		}
		db.must("Heatsink.MergePartitions", Fields{"TableName": "saves", "AtHash": "1234000000000000"})
		said := db.survey()
		for _, m := range c.Members(cluster.Control, cluster.Node) {
			Check(t, m.Restart())
		}
		Check(t, c.WaitReady(Patiently(t)))
		want("", said, db.survey())
		db.awaitComparison(0)
	})
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	Check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				files[path] = fmt.Sprint(info.Size(), info.ModTime())
			}
		}
		return err
	}))
	return files
}

// Release 0.1 must still run on its folders afterwards, or there would be nothing to import from.
func TestRelease01IsRefusedWithTheWayForward(t *testing.T) {
	t.Parallel()
	eachRelease(t, false, func(t *testing.T, r release, dir string) {
		run := func(ctx context.Context, args ...string) (string, error) {
			out, err := exec.CommandContext(ctx, clustertest.Binary(t), args...).CombinedOutput()
			return string(out), err
		}
		fresh, before, address := filepath.Join(t.TempDir(), "secrets"), contents(t, dir), fmt.Sprint("127.0.0.1:", r.port+1)
		_, err := run(Patiently(t), "init", "--secrets", fresh)
		Check(t, err)
		for _, secrets := range []string{filepath.Join(dir, "secrets"), fresh} {
			for _, role := range []string{"control", "node"} {
				out, err := run(Patiently(t), role, "--secrets", secrets, "--dir", filepath.Join(dir, role+"-0"), "--listen", address, "--control", address)
				if err == nil || !strings.Contains(out, "heatsink import --from ENDPOINT") {
					t.Errorf("%s with %s: %v: %s", role, secrets, err, out)
				}
			}
		}
		if !reflect.DeepEqual(before, contents(t, dir)) {
			t.Error("its files have been changed")
		}
	})
}
