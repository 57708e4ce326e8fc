package backup

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/cli/cluster"
)

// BenchmarkCopying backs up 400 MB in items of 1 KB, on six nodes, and restores it.
// The items are random text, which compresses to about two thirds.
func BenchmarkCopying(b *testing.B) {
	for _, store := range []string{"folder", "s3"} {
		for _, rate := range []int{16, 10_000} {
			b.Run(fmt.Sprintf("%s/backup-rate=%d", store, rate), func(b *testing.B) {
				_, cfg := inFolder(b)
				if store == "s3" {
					cfg.Backups = buckettest.S3(b)
				}
				cfg.Nodes, cfg.Flags = 6, map[cluster.Role][]string{cluster.Node: {fmt.Sprint("--backup-rate=", rate)}}
				s := start(b, cfg)
				s.createTable("players", 24)
				for thousand := range 400 {
					s.fill("players", profiles(thousand*1000, 1000))
				}
				var backingUp, restoring time.Duration
				var bytes int64
				for b.Loop() {
					began := time.Now()
					arn := s.backUp("players")
					backingUp, bytes = backingUp+time.Since(began), bytes+*s.backup(arn).BackupDetails.BackupSizeBytes

					began = time.Now()
					_, err := s.restore(arn, "copy")
					check(b, err)
					s.awaitActive("copy")
					restoring += time.Since(began)
					check(b, s.operator.DeleteTable(s.ctx, "copy"))
				}
				b.ReportMetric(float64(bytes)/1e6/backingUp.Seconds(), "backup-MB/s")
				b.ReportMetric(float64(bytes)/1e6/restoring.Seconds(), "restore-MB/s")
			})
		}
	}
}

func profiles(first, n int) (items []attributes) {
	for i := range n {
		item, text := key(fmt.Sprint("player", first+i), 0), ""
		for len(text) < 960 {
			text += rand.Text()
		}
		item["profile"] = &types.AttributeValueMemberS{Value: text}
		items = append(items, item)
	}
	return items
}

// BenchmarkRestoringToATime restores 100 MB to a time, and then the same items from a backup, on six nodes. The changes since the
// base are that share of the table, to random items. Each restored table is compared with what was written.
func BenchmarkRestoringToATime(b *testing.B) {
	const thousands = 100
	for _, rate := range []int{4, 10_000} {
		for _, percent := range []int{10, 100} {
			b.Run(fmt.Sprintf("backup-rate=%d/changes=%d", rate, percent), func(b *testing.B) {
				_, cfg := inFolder(b)
				cfg.Nodes, cfg.Flags = 6, map[cluster.Role][]string{cluster.Node: {fmt.Sprint("--backup-rate=", rate)}, cluster.Control: {"--ship-every=3s"}}
				s := start(b, cfg)
				s.createTable("players", 12)
				want := map[string]attributes{}
				write := func(n int) {
					var fills sync.WaitGroup
					for some := range slices.Chunk(mathrand.Perm(thousands)[:n], (n+9)/10) {
						var items []attributes
						for _, thousand := range some {
							items = append(items, profiles(thousand*1000, 1000)...)
						}
						for _, item := range items {
							want[nameOf(item)] = item
						}
						fills.Go(func() { s.fill("players", items) })
					}
					fills.Wait()
				}
				write(thousands)
				s.turnOnRecovery("players")
				write(thousands * percent / 100)
				at := s.nextSecond()
				s.awaitRestorable(at, "players")
				began := time.Now()
				arn := s.backUp("players")
				b.Logf("the backup took %v", time.Since(began))
				timed := func(restore func(table string) error) time.Duration {
					table, began := rand.Text(), time.Now() // a name that is used again has to wait
					check(b, restore(table))
					s.awaitActive(table)
					took := time.Since(began)
					s.holds(table, want)
					return took
				}
				var toTime, fromBackup time.Duration
				for b.Loop() {
					folded := timed(func(table string) error { _, err := s.restoreTo(at, "players", table); return err })
					plain := timed(func(table string) error { _, err := s.restore(arn, table); return err })
					b.Logf("to a time %v, from a backup %v", folded, plain)
					toTime, fromBackup = toTime+folded, fromBackup+plain
				}
				b.ReportMetric(toTime.Seconds()/fromBackup.Seconds(), "times-a-backup's")
			})
		}
	}
}
