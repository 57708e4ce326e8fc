package backup

import (
	"crypto/rand"
	"fmt"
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
