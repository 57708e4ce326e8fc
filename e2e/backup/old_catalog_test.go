package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"heatsink/internal/cli/cluster"
)

// The catalog first goes back to before the restore began. Once the table is in use, it goes back to the middle of the restore.
func TestARestoreOutlivesOldCatalogs(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	cfg.Controls, cfg.Flags = 1, map[cluster.Role][]string{cluster.Node: {"--backup-rate=2"}}
	s := start(t, cfg)
	control := s.Members(cluster.Control)[0]
	takeCopy := func() (dir string) {
		control.Kill()
		dir = t.TempDir()
		check(t, errors.Join(control.CopyDisk(dir), control.Start()))
		return dir
	}
	goBack := func(dir string) {
		control.Kill()
		check(t, errors.Join(control.RestoreDisk(dir), control.Start()))
	}
	s.createTable("players", 2)
	want := s.fill("players", inventories())
	arn := s.backUp("players")

	before := takeCopy()
	_, err := s.restore(arn, "restored")
	check(t, err)
	s.copying("loaded")
	goBack(before)
	if d := s.describe("restored"); !*d.RestoreSummary.RestoreInProgress {
		t.Fatal("the restore ended too soon to be tested")
	}
	amidLoading := takeCopy()
	s.awaitActive("restored")
	sameItems(t, s.scan("restored"), want)

	for p := range players {
		item := key(fmt.Sprint("player", p), 0)
		_, err := s.db.DeleteItem(s.ctx, &dynamodb.DeleteItemInput{TableName: new("restored"), Key: item})
		check(t, err)
		delete(want, nameOf(item))
	}
	goBack(amidLoading)
	s.awaitActive("restored")
	sameItems(t, s.scan("restored"), want)
}

// K6 and K12. It outlasts a restart of control. A new catalog might be a copy's, so that only says what became of it.
func TestABackupThatIsBeingWrittenFailsWithTheCatalog(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	cfg.Controls, cfg.Flags = 1, map[cluster.Role][]string{cluster.Node: {"--backup-rate=2"}}
	s := start(t, cfg)
	control := s.Members(cluster.Control)[0]
	s.createTable("players", 2)
	want := s.fill("players", inventories())
	failed := s.startBackup("players")
	s.copying("exported")
	control.Kill()
	check(t, errors.Join(control.Wipe(), control.Start()))
	s.await("the backup has failed", func() bool {
		out, err := s.db.DescribeBackup(s.ctx, &dynamodb.DescribeBackupInput{BackupArn: failed})
		return err == nil && out.BackupDescription.BackupDetails.BackupStatus == "FAILED"
	})
	if said := s.command("backups", "players"); !strings.Contains(said, "Make another") {
		t.Errorf("the operator is told only:\n%s", said)
	}
	s.fails("ValidationException")(s.restore(failed, "restored"))

	var arn *string
	s.await("another has begun", func() bool {
		out, err := s.db.CreateBackup(s.ctx, &dynamodb.CreateBackupInput{TableName: new("players"), BackupName: new("another")})
		if err == nil {
			arn = out.BackupDetails.BackupArn
		}
		return err == nil
	})
	s.copying("exported")
	control.Kill()
	check(t, control.Start())
	s.await("the backup is available", func() bool { return s.available(arn) })
	_, err := s.restore(arn, "restored")
	check(t, err)
	s.awaitActive("restored")
	sameItems(t, s.scan("restored"), want)
}
