// Package admin holds the calls that manage tables, streams, backups, partitions, nodes and access keys: DynamoDB's, and Heatsink's own.
//
// Each reaches a function here through [dynamo.Handle], which has checked its signature and its caller's rights. Control
// decides nearly all of them, so most of the work is to translate. The exception is a split (split.go), which needs no control.
package admin

import "heatsink/internal/router/dynamo"

// AddCalls adds the calls to a front door.
func AddCalls(door *dynamo.Server, backend dynamo.Backend) {
	tableCalls{backend}.addTo(door)
	streamCalls{backend}.addTo(door)
	backupCalls{backend}.addTo(door)
	recoveryCalls{backend}.addTo(door)
	transferCalls{backend}.addTo(door)
	backupSetCalls{backend}.addTo(door)
	operatorCalls{backend}.addTo(door)
}

// An object is a JSON object in a response.
type object = map[string]any

// The prefixes of X-Amz-Target.
const dynamoDB, heatsink = "DynamoDB_20120810.", "Heatsink."

func changing(target string, needs dynamo.Right) dynamo.Operation {
	return dynamo.Operation{Target: target, Needs: needs, Changes: true}
}

func viewing(target string, needs dynamo.Right) dynamo.Operation {
	return dynamo.Operation{Target: target, Needs: needs}
}
