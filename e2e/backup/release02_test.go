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

// putUnder makes one attempt at a write. Its ID is the SDK's own if none is given.
func (s site) putUnder(table, id string) (*dynamodb.PutItemOutput, error) {
	return s.db.PutItem(s.ctx, &dynamodb.PutItemInput{TableName: &table, Item: key("ann", 1)}, func(o *dynamodb.Options) {
		o.RetryMaxAttempts = 1
		if id != "" {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue("X-Heatsink-Request-Id", id))
		}
	})
}

// Such a backup has no request IDs, so any write may repeat one that it holds. Its files' dates prove nothing: a store's clock may be slow.
func TestATableFromABackupOfRelease02ServesOnlyReadsAtFirst(t *testing.T) {
	t.Parallel()
	fixture, err := zip.OpenReader("testdata/cluster-0.2.zip")
	check(t, err)
	defer fixture.Close()
	backups, err := fs.Sub(fixture, "backups")
	check(t, err)
	dir, cfg := inFolder(t)
	check(t, os.CopyFS(dir, backups))
	check(t, os.Chtimes(filepath.Join(dir, "tables/saves/01704567735260-96092359"), time.Time{}, time.Now().Add(-time.Hour)))
	s := start(t, cfg)
	arn := s.list(dynamodb.ListBackupsInput{})[0]
	for _, table := range []string{"saves", "other"} {
		_, err := s.restore(&arn, table)
		check(t, err)
		s.awaitActive(table)
		if n := len(s.scan(table)); n != 40 {
			t.Errorf("%s has %d items", table, n)
		}
		for _, id := range []string{"", "perhaps a retry"} {
			_, err := s.putUnder(table, id)
			if s.fails("ServiceUnavailable")(nil, err); !strings.Contains(fmt.Sprint(err), "request IDs") || !strings.Contains(fmt.Sprint(err), "signed until") {
				t.Errorf("the client is told only: %v", err)
			}
		}
		if said := s.command("backups", table); !strings.Contains(said, "refuses every write that is signed until") {
			t.Errorf("the operator is told only:\n%s", said)
		}
	}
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
