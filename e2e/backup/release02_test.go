package backup

import (
	"archive/zip"
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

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

// restoreBackupOf02 restores the fixture's backup under its own name in a new cluster, as if it had ended so long ago.
func restoreBackupOf02(t *testing.T, ago time.Duration) site {
	fixture, err := zip.OpenReader("testdata/cluster-0.2.zip")
	check(t, err)
	defer fixture.Close()
	backups, err := fs.Sub(fixture, "backups")
	check(t, err)
	dir, cfg := inFolder(t)
	check(t, os.CopyFS(dir, backups))
	check(t, os.Chtimes(filepath.Join(dir, "tables/saves/01704567735260-96092359"), time.Time{}, time.Now().Add(-ago)))
	s := start(t, cfg)
	_, err = s.restore(&s.list(dynamodb.ListBackupsInput{})[0], "saves")
	check(t, err)
	s.awaitActive("saves")
	return s
}

// putUnder makes one attempt at a write. Its ID is the SDK's own if none is given.
func (s site) putUnder(id string) (*dynamodb.PutItemOutput, error) {
	return s.db.PutItem(s.ctx, &dynamodb.PutItemInput{TableName: new("saves"), Item: key("ann", 1)}, func(o *dynamodb.Options) {
		o.RetryMaxAttempts = 1
		if id != "" {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue("X-Heatsink-Request-Id", id))
		}
	})
}

func (s site) awaitPutUnder(id string) {
	s.t.Helper()
	check(s.t, workload.Until(s.ctx, func() error { _, err := s.putUnder(id); return err }))
}

// Such a backup has no request IDs, so any ID may be that of a write which it holds.
func TestARecentBackupOfRelease02ServesAllButRetries(t *testing.T) {
	t.Parallel()
	s := restoreBackupOf02(t, 16*time.Minute)
	if n := len(s.scan("saves")); n != 40 {
		t.Errorf("it has %d items", n)
	}
	s.fails("ServiceUnavailable")(s.putUnder("perhaps a retry"))
	s.awaitPutUnder("")
	if said := s.command("backups", "saves"); !strings.Contains(said, "may be a retry") {
		t.Errorf("the operator is told only:\n%s", said)
	}
}

// Even a first attempt may be a copy of one that the old cluster took from a fast clock.
func TestAFreshBackupOfRelease02ServesOnlyReadsInAnotherCluster(t *testing.T) {
	t.Parallel()
	s := restoreBackupOf02(t, 0)
	if n := len(s.scan("saves")); n != 40 {
		t.Errorf("it has %d items", n)
	}
	_, err := s.putUnder("")
	if s.fails("ServiceUnavailable")(nil, err); !strings.Contains(fmt.Sprint(err), "release 0.2") {
		t.Errorf("the client is told only: %v", err)
	}
}

func TestAnOlderBackupOfRelease02RejectsOnlyTheUUIDv7sThatItMayHold(t *testing.T) {
	t.Parallel()
	s := restoreBackupOf02(t, time.Hour)
	uuidOf := func(date time.Time) string {
		return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", date.UnixMilli()>>16, date.UnixMilli()&0xffff)
	}
	s.awaitPutUnder("an ordinary ID")
	s.awaitPutUnder(uuidOf(time.Now()))
	var err error
	s.await("the write is decided", func() bool {
		_, err = s.putUnder(uuidOf(time.Now().Add(-time.Hour)))
		return err == nil || strings.Contains(err.Error(), "UUIDv7")
	})
	s.fails("ValidationException")(nil, err)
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
