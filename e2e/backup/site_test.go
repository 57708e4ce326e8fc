// Package backup tests backups, restores and imports on clusters of real processes, through the AWS SDK for Go.
package backup

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/backup/bucket/buckettest"
	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/sys/wait"
)

const (
	// patience bounds a test's whole use of one cluster, on however slow a machine.
	patience = 4 * time.Minute
	// The tables' limits are never reached, and they reshape only when a test says so.
	budget, ceiling = 100_000, 1_000_000
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// A site is a cluster and its clients.
type site struct {
	*cluster.Cluster
	t        testing.TB
	ctx      context.Context
	db       *dynamodb.Client
	operator *client.Client
}

func start(t testing.TB, cfg cluster.Config) site {
	cfg.Ceiling = ceiling
	cfg.Customize = func(m *cluster.Member) error {
		for name, value := range buckettest.Credentials {
			m.Env = append(m.Env, name+"="+value)
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	s := site{Cluster: clustertest.Start(t, cfg), t: t, ctx: ctx}
	m := s.Manifest()
	s.operator = client.New(m.Endpoints(), m.AccessKey, m.SecretKey)
	t.Cleanup(s.operator.Close)
	return s.as(m.AccessKey, m.SecretKey)
}

func (s site) as(id, secret string) site {
	s.db = dynamodb.New(dynamodb.Options{
		Region: "anywhere", BaseEndpoint: new("http://" + s.Manifest().Endpoints()[0]), Credentials: credentials.NewStaticCredentialsProvider(id, secret, ""),
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = 200, 200*time.Millisecond, ratelimit.None
		}),
	})
	return s
}

func inFolder(t testing.TB) (dir string, _ cluster.Config) {
	dir = t.TempDir()
	url, err := bucket.FolderURL(dir)
	check(t, err)
	return dir, cluster.Config{Backups: url}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fails returns a check that a call got this type of error.
func (s site) fails(want string) func(any, error) {
	return func(_ any, err error) {
		s.t.Helper()
		if e, ok := errors.AsType[smithy.APIError](err); !ok || e.ErrorCode() != want {
			s.t.Errorf("got %v, want a %s", err, want)
		}
	}
}

// command runs one of the operator's, and returns what it printed.
func (s site) command(args ...string) string {
	s.t.Helper()
	out, err := s.tryCommand(args...)
	if err != nil {
		s.t.Fatalf("%v: %s", err, out)
	}
	return out
}

func (s site) tryCommand(args ...string) (string, error) {
	cmd := exec.CommandContext(s.ctx, clustertest.Binary(s.t), append(args, "--cluster", cluster.ManifestName)...)
	cmd.Dir = s.Dir()
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s site) await(what string, done func() bool) {
	s.t.Helper()
	for !done() {
		if !wait.For(s.ctx, 20*time.Millisecond) {
			s.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type attributes = map[string]types.AttributeValue

func number(n int64) types.AttributeValue {
	return &types.AttributeValueMemberN{Value: strconv.FormatInt(n, 10)}
}

func key(player string, slot int64) attributes {
	return attributes{"pk": &types.AttributeValueMemberS{Value: player}, "sk": number(slot)}
}

func nameOf(item attributes) string {
	return item["pk"].(*types.AttributeValueMemberS).Value + "/" + item["sk"].(*types.AttributeValueMemberN).Value
}

func (s site) createTable(name string, partitions int) {
	s.t.Helper()
	_, err := s.db.CreateTable(s.ctx, &dynamodb.CreateTableInput{
		TableName:             &name,
		AttributeDefinitions:  []types.AttributeDefinition{{AttributeName: new("pk"), AttributeType: "S"}, {AttributeName: new("sk"), AttributeType: "N"}},
		KeySchema:             []types.KeySchemaElement{{AttributeName: new("pk"), KeyType: "HASH"}, {AttributeName: new("sk"), KeyType: "RANGE"}},
		ProvisionedThroughput: &types.ProvisionedThroughput{ReadCapacityUnits: aws.Int64(budget), WriteCapacityUnits: aws.Int64(budget)},
		Tags:                  []types.Tag{{Key: new("heatsink:partitions"), Value: new(fmt.Sprint(partitions))}, {Key: new("heatsink:reshape"), Value: new("off")}},
	})
	check(s.t, err)
	s.awaitActive(name)
}

func (s site) describe(table string) *types.TableDescription {
	s.t.Helper()
	out, err := s.db.DescribeTable(s.ctx, &dynamodb.DescribeTableInput{TableName: &table})
	check(s.t, err)
	return out.Table
}

func (s site) awaitActive(table string) {
	s.t.Helper()
	s.await(table+" is active", func() bool { return s.describe(table).TableStatus == types.TableStatusActive })
}

// fill puts the items, and returns them by name.
func (s site) fill(table string, items []attributes) map[string]attributes {
	s.t.Helper()
	var puts errgroup.Group
	puts.SetLimit(4)
	for chunk := range slices.Chunk(items, 25) {
		puts.Go(func() error {
			left := map[string][]types.WriteRequest{}
			for _, item := range chunk {
				left[table] = append(left[table], types.WriteRequest{PutRequest: &types.PutRequest{Item: item}})
			}
			for len(left) > 0 {
				out, err := s.db.BatchWriteItem(s.ctx, &dynamodb.BatchWriteItemInput{RequestItems: left})
				if err != nil {
					return err
				}
				left = out.UnprocessedItems
			}
			return nil
		})
	}
	check(s.t, puts.Wait())
	byName := map[string]attributes{}
	for _, item := range items {
		byName[nameOf(item)] = item
	}
	return byName
}

func (s site) scan(table string) map[string]attributes {
	s.t.Helper()
	byName := map[string]attributes{}
	for pages := dynamodb.NewScanPaginator(s.db, &dynamodb.ScanInput{TableName: &table, ConsistentRead: new(true)}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.ctx)
		check(s.t, err)
		for _, item := range page.Items {
			byName[nameOf(item)] = item
		}
	}
	return byName
}

func (s site) startBackup(table string) (arn *string) {
	s.t.Helper()
	out, err := s.db.CreateBackup(s.ctx, &dynamodb.CreateBackupInput{TableName: &table, BackupName: new("nightly")})
	check(s.t, err)
	return out.BackupDetails.BackupArn
}

func (s site) backup(arn *string) *types.BackupDescription {
	s.t.Helper()
	out, err := s.db.DescribeBackup(s.ctx, &dynamodb.DescribeBackupInput{BackupArn: arn})
	check(s.t, err)
	return out.BackupDescription
}

func (s site) available(arn *string) bool {
	s.t.Helper()
	return s.backup(arn).BackupDetails.BackupStatus == types.BackupStatusAvailable
}

func (s site) backUp(table string) (arn *string) {
	s.t.Helper()
	arn = s.startBackup(table)
	s.await("the backup is available", func() bool { return s.available(arn) })
	return arn
}

func (s site) restore(arn *string, table string) (*dynamodb.RestoreTableFromBackupOutput, error) {
	return s.db.RestoreTableFromBackup(s.ctx, &dynamodb.RestoreTableFromBackupInput{BackupArn: arn, TargetTableName: &table})
}

// list reads the backups two at a time.
func (s site) list(in dynamodb.ListBackupsInput) (arns []string) {
	s.t.Helper()
	for in.Limit = aws.Int32(2); ; {
		page, err := s.db.ListBackups(s.ctx, &in)
		check(s.t, err)
		for _, summary := range page.BackupSummaries {
			arns = append(arns, *summary.BackupArn)
		}
		if in.ExclusiveStartBackupArn = page.LastEvaluatedBackupArn; in.ExclusiveStartBackupArn == nil {
			return arns
		}
	}
}
