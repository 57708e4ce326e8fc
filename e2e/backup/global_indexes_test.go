package backup

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

var byGuild = client.Index{Name: "by-guild", PartitionKey: "guild", SortKey: "sk"}

// guildMembers makes a table, fills it and then adds an index. It returns the items that belong in that:
// a third of the others have no guild, and a third have one of the wrong type.
func (s site) guildMembers(table string) (indexed map[string]attributes) {
	s.createTable(table, 3)
	items := scores(300)
	indexed = map[string]attributes{}
	for i, item := range items {
		switch i % 3 {
		case 0:
			item["guild"], indexed[nameOf(item)] = &types.AttributeValueMemberS{Value: fmt.Sprint("guild", i%4)}, item
		case 1:
			item["guild"] = number(7)
		}
	}
	s.fill(table, items)
	check(s.t, s.operator.Call(s.ctx, client.Dynamo+"UpdateTable", byGuild.Creation(table, 900, 800), nil))
	check(s.t, s.operator.AwaitIndex(s.ctx, table, byGuild.Name, "ACTIVE"))
	return indexed
}

func (s site) scanIndex(table string) map[string]attributes {
	s.t.Helper()
	byName := map[string]attributes{}
	for pages := dynamodb.NewScanPaginator(s.db, &dynamodb.ScanInput{TableName: &table, IndexName: &byGuild.Name, Limit: new(int32(7))}); pages.HasMorePages(); {
		page, err := pages.NextPage(s.ctx)
		check(s.t, err)
		for _, item := range page.Items {
			byName[nameOf(item)] = item
		}
	}
	return byName
}

func TestGlobalIndexesComeThroughRestoresAndACopy(t *testing.T) {
	t.Parallel()
	_, cfg := inFolder(t)
	s, elsewhere := start(t, cfg), start(t, cluster.Config{})
	want := s.guildMembers("members")
	sameItems(t, s.scanIndex("members"), want)

	arn := s.backUp("members")
	listed := s.backup(arn).SourceTableFeatureDetails.GlobalSecondaryIndexes[0]
	smaller := types.GlobalSecondaryIndex{IndexName: listed.IndexName, KeySchema: listed.KeySchema, Projection: listed.Projection, ProvisionedThroughput: listed.ProvisionedThroughput}
	smaller.ProvisionedThroughput.ReadCapacityUnits = new(int64(500))
	changed := smaller
	changed.KeySchema = listed.KeySchema[:1]
	restore := func(table string, in dynamodb.RestoreTableFromBackupInput) (any, error) {
		in.BackupArn, in.TargetTableName = arn, &table
		return s.db.RestoreTableFromBackup(s.ctx, &in)
	}
	s.fails("ValidationException")(restore("changed", dynamodb.RestoreTableFromBackupInput{GlobalSecondaryIndexOverride: []types.GlobalSecondaryIndex{changed}}))
	for table, c := range map[string]struct {
		in    dynamodb.RestoreTableFromBackupInput
		reads []int64
	}{
		"same":      {reads: []int64{900}},
		"smaller":   {dynamodb.RestoreTableFromBackupInput{GlobalSecondaryIndexOverride: []types.GlobalSecondaryIndex{smaller}}, []int64{500}},
		"on-demand": {dynamodb.RestoreTableFromBackupInput{BillingModeOverride: types.BillingModePayPerRequest}, []int64{0}},
		"none":      {in: dynamodb.RestoreTableFromBackupInput{GlobalSecondaryIndexOverride: []types.GlobalSecondaryIndex{}}},
	} {
		_, err := restore(table, c.in)
		check(t, err)
		s.awaitActive(table)
		var reads []int64
		for _, g := range s.describe(table).GlobalSecondaryIndexes {
			reads = append(reads, *g.ProvisionedThroughput.ReadCapacityUnits)
			sameItems(t, s.scanIndex(table), want) // from the moment that the table is ACTIVE
		}
		if !reflect.DeepEqual(reads, c.reads) {
			t.Errorf("the indexes of %s have the read budgets %v, want %v", table, reads, c.reads)
		}
	}

	check(t, s.call("UpdateTable", `{'TableName':'members','GlobalSecondaryIndexUpdates':[{'Update':{'IndexName':'by-guild',
		'ProvisionedThroughput':{'ReadCapacityUnits':900,'WriteCapacityUnits':1}}}]}`, nil)) // at which its backfill would take minutes
	elsewhere.wantImport(s, true, "Copied and verified 2 tables", "members", "on-demand")
	for _, table := range []string{"members", "on-demand"} {
		sameItems(t, elsewhere.scanIndex(table), want)
		if got, want := elsewhere.settings(table), s.settings(table); !reflect.DeepEqual(got, want) {
			t.Errorf("the copy of %s has other settings: %#v, not %#v", table, got, want)
		}
	}
}

// call takes JSON with single quotes. A name with a dot is a whole target.
func (s site) call(name, body string, out any) error {
	if !strings.Contains(name, ".") {
		name = client.Dynamo + name
	}
	return s.operator.Call(s.ctx, name, json.RawMessage(strings.ReplaceAll(body, "'", `"`)), out)
}

// says checks that a call's answer, or its error, has these words.
func (s site) says(name, body string, words ...string) {
	s.t.Helper()
	var answer json.RawMessage
	err := s.call(name, body, &answer)
	for _, word := range words {
		if got := fmt.Sprint(string(answer), err); !strings.Contains(got, strings.ReplaceAll(word, "'", `"`)) {
			s.t.Errorf("%s %s got %s, want %s", name, body, got, word)
		}
	}
}

func TestAGlobalIndexAsClientsAndOperatorsSeeIt(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{Routers: 2})
	want := s.guildMembers("members")
	const (
		index, hidden = `'TableName':'members','IndexName':'by-guild'`, "members/index/by-guild"
		ann, misfit   = `'pk':{'S':'ann'},'sk':{'N':'1'}`, `{'pk':{'S':'bob'},'sk':{'N':'1'},'guild':{'N':'7'}}`
		batch         = `{'RequestItems':{'members':[{'PutRequest':{'Item':{` + ann + `}}},{'PutRequest':{'Item':` + misfit + `}}]}}`
	)
	s.says("Scan", `{`+index+`,'ConsistentRead':true}`, "Consistent reads are not supported")
	s.says("Scan", `{'TableName':'members','IndexName':'by-level'}`, "does not have the specified index")
	s.says("Scan", `{`+index+`,'Limit':1,'ReturnConsumedCapacity':'INDEXES'}`, `'TableName':'members'`, `'by-guild':{'CapacityUnits':0.5}`, `'Table':{'CapacityUnits':0}`)
	s.says("PutItem", `{'TableName':'members','Item':`+misfit+`}`, "Type mismatch for Index Key guild")
	s.says("BatchWriteItem", batch, "ValidationException", "Type mismatch for Index Key guild")
	s.says("GetItem", `{'TableName':'members','ConsistentRead':true,'Key':{`+ann+`}}`, "{}")

	for _, name := range []string{hidden, "arn:aws:dynamodb:local:000000000000:table/" + hidden} {
		for call, rest := range map[string]string{"Scan": "", "DescribeTable": "", "DeleteTable": "", "PutItem": `,'Item':{'guild':{'S':'g'}}`, "CreateBackup": `,'BackupName':'nightly'`} {
			s.says(call, `{'TableName':'`+name+`'`+rest+`}`, "ValidationException", "regular expression")
		}
		s.says("BatchWriteItem", `{'RequestItems':{'`+name+`':[{'PutRequest':{'Item':{'guild':{'S':'g'}}}}]}}`, "ValidationException", "regular expression")
	}
	s.says("ListTables", `{}`, `['members']`)

	s.command("split", hidden, "--around", "guild1")
	s.command("split", hidden, "--at", "0100000000000000")
	s.command("merge", hidden, "--at", "0100000000000000")
	for command, words := range map[string]string{
		"rebuild-map " + hidden: "has the 5 partitions", "rebuild-map members": "has the 3 partitions", "locate " + hidden + " guild1": "guild1",
		"tables": hidden + " ACTIVE 900 800", "status": "Tables: 1,", "hot-keys members": "The global index " + hidden + " is up to date. UNITS/S",
		"prepare " + hidden + " --key guild1 --for 1h": "1 listed key",
	} {
		if out := s.command(strings.Fields(command)...); !strings.Contains(strings.Join(strings.Fields(out), " "), words) {
			t.Errorf("heatsink %s printed, without %q:\n%s", command, words, out)
		}
	}

	// This router has never read the index, and has been told of it only with its table.
	router := s.Members(cluster.Router)[0]
	check(t, router.Restart())
	sameItems(t, s.scan("members"), s.scan("members"))
	for _, m := range s.Members(cluster.Control) {
		m.Kill()
	}
	sameItems(t, s.scanIndex("members"), want)
	for _, m := range s.Members(cluster.Control) {
		check(t, m.Restart())
	}

	check(t, s.operator.Insist(s.ctx, client.Dynamo+"UpdateTable", byGuild.Deletion("members"), nil))
	check(t, s.operator.AwaitIndex(s.ctx, "members", byGuild.Name, ""))
	s.says("Scan", `{`+index+`}`, "does not have the specified index")
	s.says("BatchWriteItem", batch, `'UnprocessedItems':{}`)
}
