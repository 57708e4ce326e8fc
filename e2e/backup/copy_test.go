package backup

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// twoSites have different keys.
func twoSites(t *testing.T) (from, to site) {
	return start(t, cluster.Config{AccessKey: "there", SecretKey: "the-secret-of-the-source"}), start(t, cluster.Config{})
}

// importFrom returns the command that copies from an address, with that site's key.
func (s site) importFrom(from site, address string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, clustertest.Binary(s.t), append([]string{"import", "--cluster", cluster.ManifestName, "--from", address}, args...)...)
	cmd.Dir, cmd.Env = s.Dir(), []string{"HEATSINK_FROM_ACCESS_KEY=" + from.Manifest().AccessKey, "HEATSINK_FROM_SECRET_KEY=" + from.Manifest().SecretKey}
	return cmd
}

func (s site) wantImport(from site, succeeds bool, says string, args ...string) {
	s.t.Helper()
	out, err := s.importFrom(from, from.Manifest().Endpoints()[0], args...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(out), says) {
		s.t.Fatalf("it should say %q, but ended with %v:\n%s", says, err, out)
	}
}

// settings returns all that a copy should keep.
func (s site) settings(table string) []any {
	d := s.describe(table)
	tags, err := s.db.ListTagsOfResource(s.ctx, &dynamodb.ListTagsOfResourceInput{ResourceArn: d.TableArn})
	check(s.t, err)
	expiry, err := s.db.DescribeTimeToLive(s.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: &table})
	check(s.t, err)
	var indexes []any
	for _, i := range d.LocalSecondaryIndexes {
		indexes = append(indexes, i.IndexName, i.KeySchema, i.Projection)
	}
	for _, g := range d.GlobalSecondaryIndexes {
		indexes = append(indexes, g.IndexName, g.KeySchema, g.Projection, g.ProvisionedThroughput, g.OnDemandThroughput)
	}
	keyTypes := map[string]types.ScalarAttributeType{}
	for _, a := range d.AttributeDefinitions {
		keyTypes[*a.AttributeName] = a.AttributeType
	}
	return []any{d.KeySchema, keyTypes, indexes, d.BillingModeSummary, d.ProvisionedThroughput, d.OnDemandThroughput,
		d.DeletionProtectionEnabled, tags.Tags, expiry.TimeToLiveDescription}
}

// padded returns items of 4 KB, so that a few hundred make more than a page.
func padded(n int) []attributes {
	items := scores(n)
	for _, item := range items {
		item["padding"] = &types.AttributeValueMemberS{Value: strings.Repeat("<é>", 1000)}
	}
	return items
}

func TestTablesAreCopiedWithTheirSettings(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 3)
	from.createTable("empty", 1)
	_, err := from.db.CreateTable(from.ctx, &dynamodb.CreateTableInput{
		TableName: new("sessions"), BillingMode: types.BillingModePayPerRequest, DeletionProtectionEnabled: new(true),
		AttributeDefinitions: append(from.describe("scores").AttributeDefinitions, types.AttributeDefinition{AttributeName: new("score"), AttributeType: "N"}),
		KeySchema:            from.describe("scores").KeySchema,
		LocalSecondaryIndexes: []types.LocalSecondaryIndex{{
			IndexName:  new("by-score"),
			KeySchema:  []types.KeySchemaElement{{AttributeName: new("pk"), KeyType: "HASH"}, {AttributeName: new("score"), KeyType: "RANGE"}},
			Projection: &types.Projection{ProjectionType: "INCLUDE", NonKeyAttributes: []string{"until"}},
		}},
		Tags: []types.Tag{{Key: new("team"), Value: new("")}},
	})
	check(t, err)
	from.awaitActive("sessions")
	_, err = from.db.UpdateTimeToLive(from.ctx, &dynamodb.UpdateTimeToLiveInput{
		TableName: new("sessions"), TimeToLiveSpecification: &types.TimeToLiveSpecification{AttributeName: new("until"), Enabled: new(true)},
	})
	check(t, err)
	sessions := padded(300)
	for _, item := range sessions {
		item["until"] = number(time.Now().Add(time.Hour).Unix())
	}
	want := map[string]map[string]attributes{"empty": {}, "scores": from.fill("scores", scores(1000)), "sessions": from.fill("sessions", sessions)}
	_, err = from.db.UpdateTable(from.ctx, &dynamodb.UpdateTableInput{ // at which the copy would take minutes
		TableName: new("scores"), ProvisionedThroughput: &types.ProvisionedThroughput{ReadCapacityUnits: new(int64(200)), WriteCapacityUnits: new(int64(1))},
	})
	check(t, err)

	to.wantImport(from, true, "There are 3 tables", "--dry-run")
	to.fails("ResourceNotFoundException")(to.db.DescribeTable(to.ctx, &dynamodb.DescribeTableInput{TableName: new("empty")}))
	to.wantImport(from, true, "Copied and verified 3 tables. This run wrote 1300 items")
	for table, items := range want {
		sameItems(t, to.scan(table), items)
		if got, want := to.settings(table), from.settings(table); !reflect.DeepEqual(got, want) {
			t.Errorf("%s has other settings than it had: %#v, not %#v", table, got, want)
		}
	}
	indexed, err := to.db.Scan(to.ctx, &dynamodb.ScanInput{TableName: new("sessions"), IndexName: new("by-score"), ConsistentRead: new(true)})
	if check(t, err); int(indexed.Count) != len(sessions) {
		t.Errorf("the index has %d items", indexed.Count)
	}

	// The application has moved in, and nothing may undo its writes.
	maps.Copy(want["sessions"], to.fill("sessions", scores(1)))
	to.wantImport(from, true, "an earlier run finished it")
	to.wantImport(from, false, "only a table that it has created", "--checkpoint", "elsewhere")
	sameItems(t, to.scan("sessions"), want["sessions"])
}

// killImport kills a copy once it has read a few segments, and returns how many items it had written.
func (s site) killImport(from site, table string) int {
	var scans atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: from.Manifest().Endpoints()[0]})
	killed := make(chan struct{})
	door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.Header.Get("X-Amz-Target"), ".Scan") && scans.Add(1) > 5 {
			<-killed
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	defer door.Close()
	defer close(killed)
	cmd := s.importFrom(from, door.URL, table)
	check(s.t, cmd.Start())
	s.await("every segment has been asked for", func() bool { return scans.Load() > 16 })
	s.await("a segment has been saved", func() bool { // and is not merely in the temporary file
		return exec.Command("grep", "-r", "--include=*.json", `"Ended":true`, s.Dir()+"/import-progress").Run() == nil
	})
	check(s.t, cmd.Process.Kill())
	_ = cmd.Wait()
	return len(s.scan(table))
}

func TestACopyThatIsKilledGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	want := from.fill("scores", padded(600))
	if written := to.killImport(from, "scores"); written == 0 || written == len(want) {
		t.Fatalf("it was killed after %d items", written)
	}
	out, err := to.importFrom(from, from.Manifest().Endpoints()[0]).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "verified 600 items") || strings.Contains(string(out), "wrote 600 items") {
		t.Fatalf("%v: %s", err, out)
	}
	sameItems(t, to.scan("scores"), want)
}

func TestACopyFailsIfItsSourceHasChanged(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	from.fill("scores", padded(600))
	to.killImport(from, "scores")
	var changed []attributes
	for _, item := range to.scan("scores") {
		changed = append(changed, attributes{"pk": item["pk"], "sk": item["sk"]})
	}
	from.fill("scores", changed)
	to.wantImport(from, false, "stop whatever writes to it")

	_, err := to.db.DeleteTable(to.ctx, &dynamodb.DeleteTableInput{TableName: new("scores")})
	check(t, err)
	to.wantImport(from, true, "verified 600 items")
	sameItems(t, to.scan("scores"), from.scan("scores"))
}

func TestATableRefusesTheApplicationsWritesUntilItsCopyHasEnded(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	want := from.fill("scores", padded(600))
	to.killImport(from, "scores")
	to.fails("ServiceUnavailable")(nil, to.pay("scores", "too early", once))
	to.wantImport(from, true, "verified 600 items")
	sameItems(t, to.scan("scores"), want)
	check(t, to.pay("scores", "in time"))
}

func TestACopyLeavesAnEmptyTableThatItDidNotCreateAsItIs(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	from.fill("scores", scores(5))
	to.createTable("scores", 1)
	before := to.settings("scores")
	to.wantImport(from, false, "only a table that it has created")
	if after := to.settings("scores"); !reflect.DeepEqual(after, before) || len(to.scan("scores")) > 0 {
		t.Errorf("it has %d items, and the settings %#v", len(to.scan("scores")), after)
	}
}
