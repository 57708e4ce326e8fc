package request

import (
	"fmt"

	"github.com/go-faster/jx"

	"heatsink/internal/data/item"
)

// A shape is the JSON type that DynamoDB gives a value. Null has every shape.
type shape struct {
	kind    jx.Type           // if none, either a list or a structure
	each    *shape            // of a list's elements, or a map's values
	members map[string]*shape // of a structure
}

func listOf(element *shape) *shape { return &shape{kind: jx.Array, each: element} }
func mapOf(value *shape) *shape    { return &shape{kind: jx.Object, each: value} }

// itemCall is the shape of every call for items, and of the structures within them: no name has two shapes.
// RequestItems' values are the exception, being lists in one call and structures in the other.
var itemCall = func() *shape {
	text, number, boolean := &shape{kind: jx.String}, &shape{kind: jx.Number}, &shape{kind: jx.Bool}
	value, call := &shape{kind: jx.Object}, &shape{kind: jx.Object, members: map[string]*shape{}}
	value.members = map[string]*shape{
		"S": text, "N": text, "B": text, "BOOL": boolean, "NULL": boolean,
		"SS": listOf(text), "NS": listOf(text), "BS": listOf(text), "L": listOf(value), "M": mapOf(value),
	}
	for of, names := range map[*shape][]string{
		text: {
			"TableName", "IndexName", tokenParam, "Select", "Action", "ComparisonOperator", "ConditionalOperator",
			"ConditionExpression", "UpdateExpression", "ProjectionExpression", "FilterExpression", "KeyConditionExpression",
			"ReturnValues", "ReturnValuesOnConditionCheckFailure", "ReturnConsumedCapacity", "ReturnItemCollectionMetrics",
		},
		number:               {"Limit", "Segment", "TotalSegments"},
		boolean:              {"ConsistentRead", "ScanIndexForward", "Exists"},
		value:                {"Value"},
		call:                 {"PutRequest", "DeleteRequest", "Get", "Put", "Update", "Delete", "ConditionCheck"},
		listOf(call):         {"TransactItems"},
		listOf(text):         {"AttributesToGet"},
		listOf(value):        {"AttributeValueList"},
		listOf(mapOf(value)): {"Keys"},
		mapOf(text):          {"ExpressionAttributeNames"},
		mapOf(value):         {"Key", "Item", "ExclusiveStartKey", "ExpressionAttributeValues"},
		mapOf(call):          {"Expected", "AttributeUpdates", "KeyConditions", "QueryFilter", "ScanFilter"},

		mapOf(&shape{each: call, members: call.members}): {"RequestItems"},
	} {
		for _, name := range names {
			call.members[name] = of
		}
	}
	return call
}()

// CheckShapes finds a value of the wrong JSON type in a call for items that Params has read. DynamoDB
// reports that before anything else, but Params stops decoding at a request's first fault of any kind.
// So this is for requests that have been found invalid.
func CheckShapes(body []byte) (wrong error) {
	var check func(d *jx.Decoder, name []byte, s *shape) error
	check = func(d *jx.Decoder, name []byte, s *shape) error {
		found := d.Next()
		switch {
		case s == nil || found == jx.Null:
		case found != s.kind && (s.kind != jx.Invalid || found != jx.Array && found != jx.Object):
			wrong = item.Malformed(fmt.Sprintf("Unexpected JSON type in %s: %s", name, found))
			return wrong
		case found == jx.Array:
			return d.Arr(func(d *jx.Decoder) error { return check(d, name, s.each) })
		case found == jx.Object && s.members == nil:
			return d.ObjBytes(func(d *jx.Decoder, _ []byte) error { return check(d, name, s.each) })
		case found == jx.Object:
			return d.ObjBytes(func(d *jx.Decoder, member []byte) error { return check(d, member, s.members[string(member)]) })
		}
		return d.Skip()
	}
	_ = check(jx.DecodeBytes(body), nil, itemCall) // Params has reported any other error
	return wrong
}
