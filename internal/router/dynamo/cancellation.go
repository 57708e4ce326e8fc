package dynamo

import (
	"cmp"
	"slices"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// A cancellation is DynamoDB's CancellationReasons: one for each action of a transaction that had no effect.
type cancellation []reason

// The zero reason is that of an action that is not to blame.
type reason struct {
	code, message string
	item          item.Item // of a failed condition, if it was asked for
}

const (
	codeNone            = "None"
	codeConditionFailed = "ConditionalCheckFailed"
	codeConflict        = "TransactionConflict"
	codeCollectionFull  = "ItemCollectionSizeLimitExceeded"
	codeInvalid         = "ValidationError"
)

// DynamoDB finds some invalid input before a transaction begins, and rejects the call. The rest it finds later, and cancels it.
// Here, as a rule, the first is what the router finds, and the second what a node does. These are the exceptions each way.
func isKeyMismatch(message string) bool {
	return message == string(item.ErrKeyMismatch) || strings.Contains(message, ": Type mismatch for ") || strings.Contains(message, ": Missing the key ")
}

func rejectsTheCall(message string) bool {
	return message == wire.TooMuchRewritten || message == wire.DatedAhead || strings.Contains(message, "The AttributeValue for a key attribute cannot contain an empty ")
}

// whyCancelled returns the error of a transaction that was decided, and not committed.
func whyCancelled(result *wire.TransactionResult, writes bool) error {
	reasons := make(cancellation, len(result.Parts))
	for i, p := range result.Parts {
		var write wire.WriteResult
		if writes && write.UnmarshalVT(p.Body) != nil {
			return errWriteUnknown
		}
		switch {
		case p.Conflict:
			reasons[i] = reason{code: codeConflict, message: "Transaction is ongoing for the item"}
		case write.Status == wire.WriteResult_CONDITION_FAILED:
			reasons[i] = reason{codeConditionFailed, conditionFailed, write.Item}
		case write.Status == wire.WriteResult_COLLECTION_FULL:
			reasons[i] = reason{code: codeCollectionFull, message: collectionFull}
		case write.Status != wire.WriteResult_INVALID:
		case rejectsTheCall(write.Message) || result.Status != wire.TransactionResult_CANCELLED: // of a late copy, an earlier attempt may have committed
			return rejection(kindValidation, write.Message)
		default:
			reasons[i] = reason{code: codeInvalid, message: write.Message}
		}
	}
	return reasons.failure()
}

func (reasons cancellation) failure() *failure {
	codes := make([]string, len(reasons))
	for i, r := range reasons {
		codes[i] = cmp.Or(r.code, codeNone)
	}
	f := rejection(kindCancelled, "Transaction cancelled, please refer cancellation reasons for specific reasons ["+strings.Join(codes, ", ")+"]")
	f.reasons = reasons
	return f
}

// outcome is what a write for one item would have had, for the same reasons.
func (reasons cancellation) outcome() outcome {
	has := func(code string) bool {
		return slices.ContainsFunc(reasons, func(r reason) bool { return r.code == code })
	}
	switch {
	case has(codeConditionFailed):
		return done
	case has(codeConflict):
		return conflict
	}
	return rejected
}

// putIn adds them to the error that a call has begun to write.
func (reasons cancellation) putIn(c *call) {
	c.put(`,"CancellationReasons":[`)
	for _, r := range reasons {
		c.put(`{"Code":"`, cmp.Or(r.code, codeNone), `",`)
		if len(r.item) > 0 && len(c.out) < maxBatchJSON {
			c.putItem(`"Item":`, r.item)
		}
		if r.message != "" {
			c.put(`"Message":`)
			c.putQuoted(shortened(r.message))
		}
		c.putEnd("},")
	}
	c.putEnd("]")
}
