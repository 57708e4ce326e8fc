package backup

import (
	"archive/zip"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/workload"
)

// The fixture is what kill -9 left of release 0.2's "heatsink dev": its secrets, one control process, three nodes and its backups.
// Its table took 40 items, was backed up, took 20 more, had one of its eight partitions split, and took another 20.
// Its clocks were set back to January 2024, so that on no machine is it from the future.
func TestAClusterAndABackupOfRelease02AreOpened(t *testing.T) {
	t.Parallel()
	const backedUp, written, partitions = 40, 80, 9
	items := func(n int64) map[string]attributes {
		byName := map[string]attributes{}
		for i := range n {
			item := key(fmt.Sprint("player", i%20), i)
			item["note"] = &types.AttributeValueMemberS{Value: fmt.Sprint("written by 0.2, number ", i)}
			byName[nameOf(item)] = item
		}
		return byName
	}
	fixture, err := zip.OpenReader("testdata/cluster-0.2.zip")
	check(t, err)
	defer fixture.Close()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, fixture))
	backups, err := bucket.FolderURL(filepath.Join(dir, "backups"))
	check(t, err)
	awaitPortsOfFixture(t)
	s := start(t, cluster.Config{Dir: dir, Backups: backups})
	want := func(table string, n int64) {
		t.Helper()
		if got := s.scan(table); !reflect.DeepEqual(got, items(n)) {
			t.Errorf("%s has %d items, which are not the first %d", table, len(got), n)
		}
	}

	want("saves", written)
	if got, err := s.operator.Partitions(s.ctx, "saves"); err != nil || len(got) != partitions {
		t.Errorf("it has %d partitions: %v", len(got), err)
	}
	arns := s.list(dynamodb.ListBackupsInput{})
	if len(arns) != 1 {
		t.Fatalf("its backups are %q", arns)
	}
	_, err = s.restore(&arns[0], "restored")
	check(t, err)
	s.awaitActive("restored")
	want("restored", backedUp)

	var more []attributes
	for _, item := range items(written + 20) {
		more = append(more, item)
	}
	s.fill("saves", more)
	want("saves", written+20)
}

// awaitPortsOfFixture has copies of the test take turns. Members are known by their addresses, so the fixture's ports
// are fixed: 7310 to 7334, below all that other clusters take. Whoever listens on the one before has them.
func awaitPortsOfFixture(t *testing.T) {
	var turn net.Listener
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	check(t, workload.Until(ctx, func() (err error) {
		turn, err = net.Listen("tcp", "127.0.0.1:7309")
		return err
	}))
	t.Cleanup(func() { turn.Close() })
}
