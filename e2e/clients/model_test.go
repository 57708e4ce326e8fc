package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/aws-sdk-go-v2/service/dynamodbstreams"

	"heatsink/internal/cli/client"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/router/inspect"
)

// A modelChecker fails the test for an answer that departs from DynamoDB's API model, from which the SDK's types are made.
// The SDK itself would drop a field that it doesn't know, and pass on any value of an enumeration.
type modelChecker struct{ t *testing.T }

func (m modelChecker) Do(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultClient.Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	_, call, _ := strings.Cut(request.Header.Get("X-Amz-Target"), ".")
	method, found := reflect.TypeFor[*dynamodb.Client]().MethodByName(call)
	if !found {
		method, _ = reflect.TypeFor[*dynamodbstreams.Client]().MethodByName(call)
	}
	var answer any
	err = json.Unmarshal(body, &answer)
	m.check(call, answer, method.Type.Out(0))
	return response, err
}

func (m modelChecker) check(path string, value any, model reflect.Type) {
	if model.Kind() == reflect.Pointer {
		model = model.Elem()
	}
	switch value := value.(type) {
	case map[string]any:
		for name, member := range value {
			if model.Kind() == reflect.Map {
				m.check(path+"."+name, member, model.Elem())
			} else if model.Kind() == reflect.Interface { // an attribute's value
				continue
			} else if field, ok := model.FieldByName(strings.ToUpper(name[:1]) + name[1:]); ok && (field.Name == name || path == "GetRecords.Records") {
				m.check(path+"."+name, member, field.Type)
			} else {
				m.t.Errorf("the model has no %s.%s", path, name)
			}
		}
	case []any:
		for _, element := range value {
			m.check(path, element, model.Elem())
		}
	case string:
		if list := reflect.Zero(model).MethodByName("Values"); list.IsValid() {
			if values := " " + strings.Trim(fmt.Sprint(list.Call(nil)[0]), "[]") + " "; !strings.Contains(values, " "+value+" ") {
				m.t.Errorf("%s is %s, and not one of%s", path, value, values)
			}
		}
	case nil:
		m.t.Errorf("%s is null", path)
	}
}

// staysAsWarmOnDemand follows AWS's advice for an event: provision for it, and then switch to on-demand.
func (a application) staysAsWarmOnDemand() {
	name := new("event")
	in := tableInput(*name, 100)
	in.ProvisionedThroughput.WriteCapacityUnits, in.Tags = new(int64(50_000)), []types.Tag{
		{Key: new("heatsink:partitions"), Value: new("1")}, {Key: new("heatsink:reshape"), Value: new("off")},
	}
	_, err := a.db.CreateTable(a.ctx, in)
	Check(a.t, err)
	a.active(name)
	update := func(in dynamodb.UpdateTableInput, budget uint64, shown *types.OnDemandThroughput) {
		a.t.Helper()
		in.TableName = name
		_, err := a.db.UpdateTable(a.ctx, &in)
		Check(a.t, err)
		table := a.active(name)
		a.equal(table.WarmThroughput, &types.TableWarmThroughputDescription{ReadUnitsPerSecond: new(int64(100)), WriteUnitsPerSecond: new(int64(50_000)), Status: "ACTIVE"})
		a.equal(a.budgets(*name), [2]uint64{40_000, budget})
		a.equal(table.OnDemandThroughput, shown)
	}
	limit := func(writes int64) *types.OnDemandThroughput {
		return &types.OnDemandThroughput{MaxWriteRequestUnits: &writes}
	}
	update(dynamodb.UpdateTableInput{BillingMode: "PAY_PER_REQUEST"}, 50_000, nil)
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(70_000)}, 70_000, limit(70_000))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(-1)}, 70_000, limit(70_000))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(50)}, 50, limit(50))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(-1)}, 50_000, nil)
}

// budgets returns those that are in force, which DescribeTable doesn't show for every table.
func (a application) budgets(name string) [2]uint64 {
	var list inspect.Tables
	Check(a.t, a.operator.Call(a.ctx, inspect.FindTables, inspect.Search{Containing: name}, &list))
	for _, t := range list.Tables {
		if t.Name == name {
			return [2]uint64{t.ReadBudget, t.WriteBudget}
		}
	}
	return [2]uint64{}
}

// warmsUp has a table and its index split before their load comes, in either billing mode. The ceiling is 500.
func (a application) warmsUp() {
	warm := func(reads, writes int64) *types.WarmThroughput {
		return &types.WarmThroughput{ReadUnitsPerSecond: &reads, WriteUnitsPerSecond: &writes}
	}
	has := func(name string, reads, writes int64, partitions, ofIndex int) {
		a.t.Helper()
		var table *types.TableDescription
		a.await("it is warm", func() bool {
			table = a.active(&name)
			return table.WarmThroughput.Status == "ACTIVE" && table.GlobalSecondaryIndexes[0].WarmThroughput.Status == "ACTIVE"
		})
		a.equal([]int64{*table.WarmThroughput.ReadUnitsPerSecond, *table.WarmThroughput.WriteUnitsPerSecond}, []int64{reads, writes})
		var own, index struct{ Partitions []any }
		Check(a.t, a.operator.Call(a.ctx, client.Operator+"DescribePartitions", Fields{"TableName": name}, &own))
		Check(a.t, a.operator.Call(a.ctx, client.Operator+"DescribePartitions", Fields{"TableName": name, "IndexName": "by-slot"}, &index))
		a.equal([]int{len(own.Partitions), len(index.Partitions)}, []int{partitions, ofIndex})
	}
	update := func(name string, in dynamodb.UpdateTableInput) error {
		in.TableName = &name
		_, err := a.db.UpdateTable(a.ctx, &in)
		return err
	}
	for _, name := range []string{"warm-on-demand", "warm-provisioned"} {
		in := tableInput(name, 10)
		in.GlobalSecondaryIndexes = []types.GlobalSecondaryIndex{{
			IndexName: new("by-slot"), KeySchema: []types.KeySchemaElement{{AttributeName: new("sk"), KeyType: "HASH"}},
			Projection: &types.Projection{ProjectionType: "ALL"}, ProvisionedThroughput: in.ProvisionedThroughput,
		}}
		reads, writes, inherited := int64(10), int64(10), 1
		if name == "warm-on-demand" {
			in.BillingMode, in.ProvisionedThroughput, in.GlobalSecondaryIndexes[0].ProvisionedThroughput = "PAY_PER_REQUEST", nil, nil
			reads, writes, inherited = 12_000, 4000, 2
		}
		_, err := a.db.CreateTable(a.ctx, in)
		Check(a.t, err)
		has(name, reads, writes, 1, 1)
		Check(a.t, update(name, dynamodb.UpdateTableInput{WarmThroughput: warm(400, 100)}))
		has(name, 400, 100, 2, inherited)
		Check(a.t, update(name, dynamodb.UpdateTableInput{
			WarmThroughput:              &types.WarmThroughput{WriteUnitsPerSecond: new(int64(600))},
			GlobalSecondaryIndexUpdates: []types.GlobalSecondaryIndexUpdate{{Update: &types.UpdateGlobalSecondaryIndexAction{IndexName: new("by-slot"), WarmThroughput: warm(400, 600)}}},
		}))
		has(name, 400, 600, 4, 4)
		for problem, asked := range map[string]*types.WarmThroughput{"ValidationException": warm(0, 1), "LimitExceededException": warm(1e9, 1)} {
			if err := update(name, dynamodb.UpdateTableInput{WarmThroughput: asked}); err == nil || !strings.Contains(err.Error(), problem) {
				a.t.Errorf("a warm throughput of %d reads got %v, want a %s", *asked.ReadUnitsPerSecond, err, problem)
			}
		}
	}
}

// getsTheModelsErrors asks for what isn't there. The calls about backups have error types of their own.
func (a application) getsTheModelsErrors() {
	name := new("nowhere")
	_, err := a.db.DescribeTimeToLive(a.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: name})
	a.equal(errorCode(err), "ResourceNotFoundException")
	_, err = a.db.DescribeContinuousBackups(a.ctx, &dynamodb.DescribeContinuousBackupsInput{TableName: name})
	a.equal(errorCode(err), "TableNotFoundException")
}
