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

	. "heatsink/internal/lab/e2etest"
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
	const defaultBudget = 2000
	name := new("event")
	in := tableInput(*name, 100)
	in.ProvisionedThroughput.WriteCapacityUnits, in.Tags = new(int64(5000)), []types.Tag{
		{Key: new("heatsink:partitions"), Value: new("1")}, {Key: new("heatsink:reshape"), Value: new("off")},
	}
	_, err := a.db.CreateTable(a.ctx, in)
	Check(a.t, err)
	a.active(name)
	update := func(in dynamodb.UpdateTableInput, reads, writes int64, shown *types.OnDemandThroughput) {
		a.t.Helper()
		in.TableName = name
		_, err := a.db.UpdateTable(a.ctx, &in)
		Check(a.t, err)
		table := a.active(name)
		a.equal(table.WarmThroughput, &types.TableWarmThroughputDescription{ReadUnitsPerSecond: &reads, WriteUnitsPerSecond: &writes, Status: "ACTIVE"})
		a.equal(table.OnDemandThroughput, shown)
	}
	limit := func(writes int64) *types.OnDemandThroughput {
		return &types.OnDemandThroughput{MaxWriteRequestUnits: &writes}
	}
	update(dynamodb.UpdateTableInput{BillingMode: "PAY_PER_REQUEST"}, defaultBudget, 5000, limit(5000))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(3000)}, defaultBudget, 3000, limit(3000))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(-1)}, defaultBudget, 3000, limit(3000))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(50)}, defaultBudget, 50, limit(50))
	update(dynamodb.UpdateTableInput{OnDemandThroughput: limit(-1)}, defaultBudget, defaultBudget, nil)
}

// getsTheModelsErrors asks for what isn't there. The calls about backups have error types of their own.
func (a application) getsTheModelsErrors() {
	name := new("nowhere")
	_, err := a.db.DescribeTimeToLive(a.ctx, &dynamodb.DescribeTimeToLiveInput{TableName: name})
	a.equal(errorCode(err), "ResourceNotFoundException")
	_, err = a.db.DescribeContinuousBackups(a.ctx, &dynamodb.DescribeContinuousBackupsInput{TableName: name})
	a.equal(errorCode(err), "TableNotFoundException")
}
