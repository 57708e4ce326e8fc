package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/trap"
)

var recordWith = flag.String("record", "", "an earlier build's program, with which to record its fixture first: see testdata/record.sh")

// past is when the fixtures were written, by their clocks, so that on no machine are they from the future.
var past = time.Date(2024, time.January, 6, 12, 0, 0, 0, time.UTC)

// record runs the earlier build, kills it, and keeps what it has left, together with its answers.
func (r release) record(t *testing.T) {
	dir, behind := t.TempDir(), time.Until(past)
	blocks, next := map[cluster.Role][]int{}, r.port
	for role, count := range []int{r.controls, 3, 1} {
		for range count {
			next += 5
			blocks[cluster.Roles[role]] = append(blocks[cluster.Roles[role]], next)
		}
	}
	writeJSON(t, filepath.Join(dir, "layout.json"), Fields{"access_key": "FIXTURE", "secret_key": "known to everyone", "ceiling": RoomyCeiling, "port_blocks": blocks})
	cfg := r.config(t, dir)
	cfg.Binary = r.launcher(t)
	cfg.Customize = func(m *cluster.Member) error {
		clock := new(trap.Trap)
		clock.SetClock(behind)
		m.Prepare = append(m.Prepare, clock.Set)
		return nil
	}
	c := clustertest.Start(t, cfg)
	if r.opens {
		writeJSON(t, filepath.Join(dir, answersFile), r.populate(t, c, callerOf(t, c, behind)))
	}
	c.Kill()
	Check(t, os.RemoveAll(filepath.Join(dir, "logs")))
	file, err := os.Create(r.fixture())
	Check(t, err)
	archive := zip.NewWriter(file)
	Check(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), file.Close()))
}

// launcher returns a script that runs the earlier build on a clock that can be set, and without a flag that it may lack.
func (r release) launcher(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "heatsink")
	Check(t, trap.WithoutVDSO(*recordWith, program))
	script := "#!/usr/bin/env bash\nargs=()\nfor arg; do [ \"$arg\" = --private-network ] || args+=(\"$arg\"); done\nexec %q \"${args[@]}\"\n"
	Check(t, os.WriteFile(program+".sh", fmt.Appendf(nil, script, program), 0o700))
	return program + ".sh"
}

func writeJSON(t *testing.T, path string, value any) {
	text, err := json.Marshal(value)
	Check(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

// answers are what the earlier build said, just before it was killed.
type answers struct {
	Said           map[string]any // by question
	Backup         string
	BackedUp       []any // its items
	Guest, Revoked [2]string
	AddedOnce      any // the answer to addOnce
	Cancelled      any // from level 4 on: the reasons for which the second of joinings was cancelled
}

const answersFile = "answers.json"

func saveKey(i int) Fields {
	return Fields{"pk": Fields{"S": fmt.Sprint("player-", i%20)}, "sk": Fields{"N": fmt.Sprint(i)}}
}

var addOnce = Fields{
	"TableName": "saves", "Key": saveKey(1000), "ReturnValues": "ALL_NEW",
	"UpdateExpression": "ADD coins :one", "ExpressionAttributeValues": Fields{":one": Fields{"N": "1"}},
}

// populate leaves something in every kind of record, and items both in Pebble's tables and in its log.
func (r release) populate(t *testing.T, c *cluster.Cluster, db caller) (a answers) {
	put := func(from, to int) {
		for i := from; i < to; i++ {
			item := saveKey(i)
			item["expires"], item["note"] = Fields{"N": "99999999999"}, Fields{"S": strings.Repeat("é", 1+i%7*i%3*10_000)}
			item["all"] = Fields{"M": Fields{
				"list": Fields{"L": []Fields{{"NULL": true}, {"BOOL": true}, {"B": "AAEC"}, {"N": "-1.5e-7"}}},
				"ss":   Fields{"SS": []string{"a"}}, "ns": Fields{"NS": []string{"2"}}, "bs": Fields{"BS": []string{"/w=="}},
			}}
			db.must("PutItem", Fields{"TableName": "saves", "Item": item})
		}
	}
	saves := Fields{
		"AttributeDefinitions":      []Fields{{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "N"}},
		"KeySchema":                 []Fields{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}},
		"ProvisionedThroughput":     Fields{"ReadCapacityUnits": 3000, "WriteCapacityUnits": 2000},
		"DeletionProtectionEnabled": true,
		"Tags":                      []Fields{{"Key": "heatsink:partitions", "Value": "4"}, {"Key": "heatsink:reshape", "Value": "off"}, {"Key": "team", "Value": "blue"}},
	}
	if r.level >= 2 {
		saves["AttributeDefinitions"] = append(saves["AttributeDefinitions"].([]Fields), Fields{"AttributeName": "expires", "AttributeType": "N"})
		saves["LocalSecondaryIndexes"] = []Fields{{"IndexName": "by-expiry", "KeySchema": sortedBy("expires"), "Projection": Fields{"ProjectionType": "ALL"}}}
	}
	db.create("saves", saves)
	for _, name := range []string{"sessions", "dropped"} {
		db.create(name, Fields{
			"AttributeDefinitions": []Fields{{"AttributeName": "id", "AttributeType": "B"}},
			"KeySchema":            []Fields{{"AttributeName": "id", "KeyType": "HASH"}},
			"BillingMode":          "PAY_PER_REQUEST", "OnDemandThroughput": Fields{"MaxReadRequestUnits": 700, "MaxWriteRequestUnits": 600},
		})
		db.must("PutItem", Fields{"TableName": name, "Item": Fields{"id": Fields{"B": "AP8="}}})
	}
	db.must("DeleteTable", Fields{"TableName": "dropped"})
	db.must("UpdateTimeToLive", Fields{"TableName": "saves", "TimeToLiveSpecification": Fields{"Enabled": true, "AttributeName": "expires"}})
	put(0, 40)

	a.BackedUp = db.scan("saves")
	a.Backup = dig(db.must("CreateBackup", Fields{"TableName": "saves", "BackupName": "nightly"}), "BackupDetails", "BackupArn").(string)
	db.await("DescribeBackup", Fields{"BackupArn": a.Backup}, "AVAILABLE", "BackupDescription", "BackupDetails", "BackupStatus")
	db.restore(a.Backup, "restored")
	for _, m := range c.Members(cluster.Node) { // which writes its log to a table
		Check(t, errors.Join(m.Stop(), m.Start(), m.WaitReady(Patiently(t))))
	}

	put(40, 60)
	db.must("Heatsink.SplitPartition", Fields{"TableName": "saves", "AtHash": "1234000000000000"})
	db.must("Heatsink.SplitPartition", Fields{"TableName": "saves", "AtHash": "9999000000000000"})
	db.must("Heatsink.MergePartitions", Fields{"TableName": "saves", "AtHash": "9999000000000000"})
	put(60, 80)
	db.must("DeleteItem", Fields{"TableName": "saves", "Key": saveKey(3)})
	a.AddedOnce = db.under("once").must("UpdateItem", addOnce)
	for _, key := range []*[2]string{&a.Guest, &a.Revoked} {
		made := db.must("Heatsink.CreateAccessKey", Fields{"Tables": []string{"sessions"}, "Rights": []string{"read"}, "Limits": Fields{"Tables": 3}})
		*key = [2]string{dig(made, "AccessKey", "AccessKeyId").(string), dig(made, "AccessKey", "SecretAccessKey").(string)}
	}
	db.must("Heatsink.RevokeAccessKey", Fields{"AccessKeyId": a.Revoked[0]})
	if r.level >= 4 {
		a.Cancelled = populateGuilds(db)
	}
	a.Said = db.survey()
	return a
}

// joining is a transaction that adds members to a guild, unless one of them has joined before.
func joining(token string, members ...string) Fields {
	var items []Fields
	for _, member := range members {
		items = append(items, Fields{"Put": Fields{
			"TableName": "members", "Item": Fields{"id": Fields{"S": member}, "guild": Fields{"S": token}},
			"ConditionExpression": "attribute_not_exists(id)", "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
		}})
	}
	return Fields{"ClientRequestToken": token, "TransactItems": items}
}

var joinings = []Fields{joining("red", "ann", "bob", "cy"), joining("blue", "dee", "bob")}

// populateGuilds leaves a global index, a commit and a cancellation, and returns that one's reasons.
func populateGuilds(db caller) any {
	db.create("members", Fields{
		"AttributeDefinitions": []Fields{{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "guild", "AttributeType": "S"}},
		"KeySchema":            []Fields{{"AttributeName": "id", "KeyType": "HASH"}},
		"BillingMode":          "PAY_PER_REQUEST", "Tags": []Fields{{"Key": "heatsink:partitions", "Value": "4"}, {"Key": "heatsink:reshape", "Value": "off"}},
		"GlobalSecondaryIndexes": []Fields{{
			"IndexName": "by-guild", "KeySchema": []Fields{{"AttributeName": "guild", "KeyType": "HASH"}}, "Projection": Fields{"ProjectionType": "ALL"},
		}},
	})
	db.must("TransactWriteItems", joinings[0])
	cancelled, _ := db.call("TransactWriteItems", joinings[1])
	db.must("DeleteItem", Fields{"TableName": "members", "Key": Fields{"id": Fields{"S": "bob"}}}) // so a second run of either would show
	db.await("Scan", Fields{"TableName": "members", "IndexName": "by-guild"}, 2.0, "Count")
	return dig(cancelled, "CancellationReasons")
}

func sortedBy(attribute string) []Fields {
	return []Fields{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": attribute, "KeyType": "RANGE"}}
}
