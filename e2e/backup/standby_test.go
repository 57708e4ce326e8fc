package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/importer"
)

// A standby follows every table in the test's own process, and so can survey its source often.
type standby struct {
	site
	job  *importer.Follow
	mu   sync.Mutex
	said string
}

func (s site) standBy(from site) *standby {
	return s.standByAt(from, from.address(), 500*time.Millisecond)
}

func (s site) standByAt(from site, address string, surveyEvery time.Duration) *standby {
	source, err := importer.NewSource(address, "", aws.Credentials{AccessKeyID: from.Manifest().AccessKey, SecretAccessKey: from.Manifest().SecretKey})
	check(s.t, err)
	b := &standby{site: s}
	b.job = &importer.Follow{All: true, SurveyEvery: surveyEvery, Note: func(table, news string) {
		s.t.Log(table, news)
		b.mu.Lock()
		defer b.mu.Unlock()
		b.said += table + ": " + news + "\n"
	}}
	b.job.From, b.job.To, b.job.Checkpoints, b.job.Budget = source, s.operator, s.t.TempDir(), 20_000
	plans, err := b.job.Survey(s.ctx, nil)
	check(s.t, err)
	ctx, stop := context.WithCancel(s.ctx)
	var following sync.WaitGroup
	following.Go(func() { _ = b.job.Run(ctx, plans) })
	s.t.Cleanup(func() { stop(); following.Wait() })
	return b
}

func (b *standby) awaitReady(n int) {
	b.await("the tables are ready", func() bool {
		return len(slices.DeleteFunc(b.job.Standings(), func(s importer.Standing) bool { return !s.Ready })) == n
	})
}

func (b *standby) says(words string) {
	b.await(fmt.Sprintf("it says %q", words), func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return strings.Contains(b.said, words)
	})
}

// alter changes the table of scores, and waits for any index to be filled or gone.
func (s site) alter(change string) {
	s.t.Helper()
	check(s.t, s.call("UpdateTable", `{'TableName':'scores',`+change+`}`, nil))
	s.await("the change has been made", func() bool {
		d := s.describe("scores")
		return d.TableStatus == types.TableStatusActive &&
			!slices.ContainsFunc(d.GlobalSecondaryIndexes, func(g types.GlobalSecondaryIndexDescription) bool { return g.IndexStatus != types.IndexStatusActive })
	})
}

const dropRanking = `'GlobalSecondaryIndexUpdates':[{'Delete':{'IndexName':'ranking'}}]`

func rankingBy(attribute, kind string) string {
	return fmt.Sprintf(`'AttributeDefinitions':[{'AttributeName':'%[1]s','AttributeType':'%s'}],'GlobalSecondaryIndexUpdates':[{'Create':{'IndexName':'ranking',
		'KeySchema':[{'AttributeName':'%[1]s','KeyType':'HASH'}],'Projection':{'ProjectionType':'ALL'},'ProvisionedThroughput':{'ReadCapacityUnits':500,'WriteCapacityUnits':500}}}]`, attribute, kind)
}

func budgetOf(writes int) string {
	return fmt.Sprintf(`'ProvisionedThroughput':{'ReadCapacityUnits':1000,'WriteCapacityUnits':%d}`, writes)
}

// shape is what the table of scores has of billing, indexes and its owner's tags.
func (s site) shape() string {
	d := s.describe("scores")
	shape := []any{d.BillingModeSummary.BillingMode, *d.ProvisionedThroughput.WriteCapacityUnits}
	if limits := d.OnDemandThroughput; limits != nil && aws.ToInt64(limits.MaxWriteRequestUnits) > 0 {
		shape = append(shape, *limits.MaxWriteRequestUnits)
	}
	for _, g := range d.GlobalSecondaryIndexes {
		shape = append(shape, *g.KeySchema[0].AttributeName, g.IndexStatus, *g.ProvisionedThroughput.WriteCapacityUnits)
	}
	tags, err := s.db.ListTagsOfResource(s.ctx, &dynamodb.ListTagsOfResourceInput{ResourceArn: d.TableArn})
	check(s.t, err)
	return fmt.Sprint(shape, slices.ContainsFunc(tags.Tags, func(tag types.Tag) bool { return *tag.Key == "team" }))
}

func streamingSites(t *testing.T) (from, to site) {
	from, to = twoSites(t)
	from.createTable("scores", 1)
	from.setStream("scores", types.StreamViewTypeNewImage)
	return from, to
}

// D1042, D1043 and H1015.
func TestAStandbyTakesItsSourcesShapeWhateverChanges(t *testing.T) {
	t.Parallel()
	from, to := streamingSites(t)
	arn := *from.describe("scores").TableArn
	check(t, from.call("TagResource", `{'ResourceArn':'`+arn+`','Tags':[{'Key':'team','Value':'red'}]}`, nil))
	from.alter(rankingBy("wins", "N"))
	to.standBy(from).awaitReady(1)
	check(t, from.call("UntagResource", `{'ResourceArn':'`+arn+`','TagKeys':['team']}`, nil))
	for _, changes := range [][]string{
		{dropRanking, rankingBy("rating", "N")},
		{budgetOf(50)},
		{`'BillingMode':'PAY_PER_REQUEST','OnDemandThroughput':{'MaxWriteRequestUnits':100}`},
		{`'OnDemandThroughput':{'MaxWriteRequestUnits':-1}`},
		{`'BillingMode':'PROVISIONED',` + budgetOf(70) + `,'GlobalSecondaryIndexUpdates':[{'Update':{'IndexName':'ranking',` + budgetOf(60) + `}}]`},
		{dropRanking},
	} {
		for _, change := range changes {
			from.alter(change)
		}
		to.await(fmt.Sprint("it has followed ", changes), func() bool { return to.shape() == from.shape() })
	}
}

// D1043, H1016, H1121 and H1122. No survey is due, so each item meets a setting that the source no longer has.
func TestNoSettingOfAStandbyKeepsOutItsSourcesItems(t *testing.T) {
	t.Parallel()
	from, to := streamingSites(t)
	from.alter(rankingBy("guild", "S"))
	from.alter(budgetOf(10))
	b := to.standByAt(from, from.address(), time.Hour)
	b.awaitReady(1)

	from.alter(budgetOf(30_000))
	large := key("ada", 0)
	large["world"] = &types.AttributeValueMemberS{Value: strings.Repeat("x", 300_000)}
	from.fill("scores", []attributes{large})
	to.await("it has the larger budget", func() bool { return *to.describe("scores").ProvisionedThroughput.WriteCapacityUnits == 30_000 })

	from.alter(dropRanking)
	loner := key("loner", 0)
	loner["guild"] = &types.AttributeValueMemberNULL{Value: true}
	from.fill("scores", append(scores(30), loner))
	from.alter(rankingBy("guild", "S"))
	to.awaitEqual("scores", func() map[string]attributes { return from.scan("scores") })
	to.await("it has the index again", func() bool { return len(to.describe("scores").GlobalSecondaryIndexes) == 1 })
	b.awaitReady(1)
}

// H1017.
func TestATableThatIsMadeAgainIsFollowedOnceItsOldCopyIsDeleted(t *testing.T) {
	t.Parallel()
	from, to := streamingSites(t)
	create := func() {
		from.createTable("season", 1)
		from.setStream("season", types.StreamViewTypeNewImage)
	}
	remove := func(s site) {
		check(t, s.call("DeleteTable", `{'TableName':'season'}`, nil))
		s.await("it is gone", func() bool { return s.call("DescribeTable", `{'TableName':'season'}`, nil) != nil })
	}
	create()
	old := from.fill("season", scores(3))
	b := to.standBy(from)
	b.awaitReady(2)
	remove(from)
	b.says("season: NOT FOLLOWED")
	create()
	want := from.fill("season", scores(1))
	b.says("another source")
	sameItems(t, to.scan("season"), old)
	remove(to)
	b.awaitReady(2)
	sameItems(t, to.scan("season"), want)

	remove(from)
	b.awaitReady(1)
	remove(to)
	to.await("it is forgotten", func() bool { return len(b.job.Standings()) == 1 })
}

// D1044 and D1043.
func TestWhatAStandbyLosesLaterIsNamed(t *testing.T) {
	t.Parallel()
	from, to := startStandIn(t), start(t, cluster.Config{})
	from.locked(func() { from.expiresBy = "until" })
	b := to.standByAt(to, from.URL, 500*time.Millisecond)
	b.awaitReady(1)
	from.locked(func() { from.denied = "DescribeTimeToLive" })
	b.says("WITHOUT its time to live")
	expiry, err := to.db.DescribeTimeToLive(to.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: new("scores")})
	if check(t, err); expiry.TimeToLiveDescription.TimeToLiveStatus != types.TimeToLiveStatusEnabled {
		t.Errorf("its time to live is %s", expiry.TimeToLiveDescription.TimeToLiveStatus)
	}
	from.locked(func() { from.denied = "GetRecords" })
	b.says("NOT FOLLOWED")
	if out := to.command("promote", "--accept-loss"); !strings.Contains(out, "had stopped being followed") {
		t.Errorf("promote said %s", out)
	}
}

// F1009 and D1122.
func TestAVerificationSetsNoLimitAndBeginsAtTheStart(t *testing.T) {
	t.Parallel()
	from, to := streamingSites(t)
	from.alter(`'BillingMode':'PAY_PER_REQUEST','OnDemandThroughput':{'MaxReadRequestUnits':-1,'MaxWriteRequestUnits':-1}`)
	items := padded(1000)
	from.fill("scores", items)
	to.follow(from, from.address()).says(": ready").kill()
	pruning := make(chan struct{})
	first := to.follow(from, from.address(), "--verify", "--endpoints", to.relayUntil("Scan", pruning))
	<-pruning
	if got, want := to.shape(), from.shape(); got != want {
		t.Errorf("while it is verified it is %s, and not %s", got, want)
	}
	first.kill()
	to.follow(from, from.address(), "--verify").says(": ready", fmt.Sprint(len(items), " verified")).kill()
}

// H1120. At the table's own budget, these writes would take ten minutes.
func TestABacklogThatArisesDuringACutoverRaisesTheBudget(t *testing.T) {
	t.Parallel()
	from, to := streamingSites(t)
	from.alter(budgetOf(1))
	to.follow(from, from.address()).says(": ready").kill()
	closing, filled := make(chan struct{}), make(chan struct{})
	var first sync.Once
	cutover := to.follow(from, from.relay(func(call string, pass func() []byte) []byte {
		if call == "TagResource" {
			first.Do(func() { close(closing) })
			select {
			case <-filled:
			case <-t.Context().Done():
			}
		}
		return pass()
	}), "--cutover")
	<-closing
	from.alter(budgetOf(budget))
	want := from.fill("scores", scores(600))
	from.alter(budgetOf(1))
	close(filled)
	cutover.ends(true, "caught up")
	if sameItems(t, to.scan("scores"), want); to.shape() != from.shape() {
		t.Errorf("it has opened as %s", to.shape())
	}
}
