package dynamo

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// Half a surrogate pair is what JavaScript sends for a name that was cut short in an emoji. Were each read as U+FFFD, two keys would be one.
func TestKeysThatAreNotUnicodeDoNotOverwriteEachOther(t *testing.T) {
	d := openDoor(t)
	if d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann\ud83d'},'owner':{'S':'first'}}}`).status == http.StatusBadRequest {
		return // a rejection loses nothing
	}
	d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'ann\ud83e'},'owner':{'S':'second'}}}`)
	if got := d.call("GetItem", `{'TableName':'players','Key':{'pk':{'S':'ann\ud83d'}},'ConsistentRead':true}`); !strings.Contains(got.body, "first") {
		t.Errorf("the first key's acknowledged item is now %s", got.body)
	}
}

func TestOnlyUnicodeIsTakenInAnyString(t *testing.T) {
	d := openDoor(t)
	for call, body := range map[string]string{
		"PutItem":        `{'TableName':'players','Item':{'pk':{'S':'ann'},'set':{'SS':['%s']}}}`,
		"GetItem":        `{'TableName':'players','Key':{'pk':{'S':'%s'}}}`,
		"DeleteItem":     `{` + ann + `,'ConditionExpression':'attribute_not_exists(#a)','ExpressionAttributeNames':{'#a':'%s'}}`,
		"BatchWriteItem": `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'bob'},'%s':{'N':'1'}}}}]}}`,
	} {
		for _, bad := range []string{"a\xff", "\xed\xa0\xbd", `\ud83d`, `\uDE00`, `\ude00\ud83d`, `\ud83d\ud83d\ude00`, `\ud83d\n`, `\ud83dx\ude00`, `\\\ud83d`, `\\ud83d\ude00`} {
			d.call(call, fmt.Sprintf(body, bad)).fails(400, "ValidationException", "not valid Unicode")
		}
		for _, good := range []string{"😀", "\ufffd", `\ufffd`, `\ud83d\ude00`, `\uD83D\uDE00\u0000`, `\\ud83d`, `\\\\ud83d\"`} {
			if got := d.call(call, fmt.Sprintf(body, good)); got.status != http.StatusOK {
				t.Errorf("%s with %s got %d %s", call, good, got.status, got.body)
			}
		}
	}
	d.call("TagResource", `{'ResourceArn':'players','Tags':[{'Key':'\ud83d','Value':''}]}`).fails(400, "ValidationException", "not valid Unicode")
}
