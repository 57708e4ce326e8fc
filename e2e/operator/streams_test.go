package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/bucket"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

// A consumer has read a write that the survivor missed. It must still get the writes that follow the salvage.
func TestAConsumerGoesOnThroughASalvage(t *testing.T) {
	t.Parallel()
	backups, err := bucket.FolderURL(t.TempDir())
	check(t, err)
	s := start(t, cluster.Config{Backups: backups, Flags: map[cluster.Role][]string{cluster.Control: {"--ship-every", "500ms"}}})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check(t, s.client.CreateTable(ctx, client.Table{Name: "players", ReadBudget: 50, WriteBudget: 50, Stream: true, StreamShards: 1}))
	arn, err := s.client.LatestStream(ctx, "players")
	check(t, err)
	// Point-in-time recovery, on the other hand, gets a gap.
	check(t, s.client.Insist(ctx, client.Dynamo+"UpdateContinuousBackups", fields{"TableName": "players", "PointInTimeRecoverySpecification": fields{"PointInTimeRecoveryEnabled": true}}, nil))
	store, err := archive.Open(ctx, backups)
	check(t, err)
	awaitWindows := func(n int) {
		eventually(t, func() error {
			heads, err := shipped.In(store).Heads(ctx)
			if len(heads) == 0 || len(heads[0].Tables) == 0 || len(shipped.Windows(heads[0].Tables[0])) != n {
				return fmt.Errorf("there should be %d windows in %v: %v", n, heads, err)
			}
			return nil
		})
	}
	awaitWindows(1)
	images, ended := make(chan string, 10), make(chan error, 1)
	go func() {
		ended <- client.Follower{Client: s.client, ARN: arn, Take: func(_ string, records []client.Record) bool {
			for _, r := range records {
				images <- strings.Map(digit, string(r.Dynamodb.OldImage)) + ">" + strings.Map(digit, string(r.Dynamodb.NewImage))
			}
			return false
		}}.Run(ctx)
		close(images)
	}()
	nodes := s.Members(cluster.Node)
	survivor, lost := nodes[0], nodes[1:]
	s.setCounter("players", 1)
	s.await("status", "Stream:      players keeps", "its reads are")
	eventually(t, func() error { _, err := s.try("status", "--check"); return err })
	survivor.Kill()
	s.setCounter("players", 2)
	got := []string{<-images, <-images}

	cluster.Each(lost, (*cluster.Member).Kill)
	check(t, survivor.Start())
	for _, m := range lost {
		s.await("declare-lost --yes "+m.Address, "is lost")
		_, err := s.Add(ctx, cluster.Node)
		check(t, err)
	}
	s.await(s.salvageKeeping(survivor)+" --accept-loss players", "Salvaged")
	s.setCounter("players", 3)
	awaitWindows(2)
	check(t, s.client.DisableStream(ctx, "players"))
	for image := range images {
		got = append(got, image)
	}
	shards, _, err := s.client.Shards(ctx, arn)
	if check(t, <-ended); err != nil || !slices.Equal(got, []string{">1", "1>2", "1>3"}) || len(shards) != 2 || shards[1].ParentShardId != shards[0].ShardId {
		t.Errorf("it has read %q from the shards %v: %v", got, shards, err)
	}
}

func digit(r rune) rune {
	if '0' <= r && r <= '9' {
		return r
	}
	return -1
}

// readAStream makes a table that has one, and reads that until the test ends.
func (s site) readAStream() {
	ctx := s.t.Context()
	check(s.t, s.client.CreateTable(ctx, client.Table{Name: "streamed", ReadBudget: 1, WriteBudget: 1, Stream: true}))
	arn, err := s.client.LatestStream(ctx, "streamed")
	check(s.t, err)
	follower := client.Follower{Client: s.client, ARN: arn, Pause: time.Second, Take: func(string, []client.Record) bool { return false }}
	go func() { _ = follower.Run(ctx) }()
}
