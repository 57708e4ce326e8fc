package partition

import (
	"cmp"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func applyWrite(rw store.ReadWriter, st *wire.PartitionState, cmd *wire.WriteCommand, proposedMs uint64) Outcome {
	st.Debt = cmd.Debt
	req := identify(cmd.Hash, cmd.Key, cmd.RequestId, cmd.Body)
	if !cmd.First {
		if first, ok := req.recall(rw, st); ok {
			return first
		}
	}
	if st.ClockMs-proposedMs >= maxProposalAgeMs {
		return Outcome{Stale: true}
	}
	if err := req.checkDate(st, cmd.WallMs); err != nil {
		return Outcome{Body: marshal(invalid(err))}
	}

	at := placeOf(st.Desc.Table, cmd.Hash, cmd.Key)
	old := load(rw, at)
	v, err := decide(cmd.Body, old)
	if err != nil {
		// This is recorded like any result. Otherwise a second copy of the proposal could
		// succeed on a changed item, after the client was told that nothing happened.
		v = verdict{result: invalid(err), units: 1}
	}
	if v.units > cmd.Paid {
		return Outcome{Underpaid: true, Units: v.units}
	}
	if v.result.Status == wire.WriteResult_OK {
		replace(rw, st, at, old, v.next)
	}
	outcome := Outcome{Body: marshal(v.result), Units: v.units}
	req.record(rw, st, outcome)
	return outcome
}

func invalid(err error) *wire.WriteResult {
	return &wire.WriteResult{Status: wire.WriteResult_INVALID, Message: err.Error()}
}

// A verdict is what a write would do to the item that it found.
type verdict struct {
	result *wire.WriteResult
	next   row // if the result is OK
	units  uint32
}

// decide evaluates a Write. As in DynamoDB, it costs as much as the larger of the
// item before and after, and a failed condition is no cheaper.
func decide(body []byte, old row) (verdict, error) {
	var w wire.Write
	if err := w.UnmarshalVT(body); err != nil {
		return verdict{}, err
	}
	condition, conditionErr := expr.Load(w.Condition)
	update, updateErr := expr.Load(w.Update)
	if err := cmp.Or(conditionErr, updateErr, expr.CheckEffort(old.item, condition, update)); err != nil {
		return verdict{}, err
	}
	if !condition.Holds(old.item) {
		return conditionFailed(&w, old), nil
	}
	next, err := successor(&w, update, old)
	if err != nil {
		return verdict{}, err
	}
	result := &wire.WriteResult{Item: returned(w.Returns, update, old.item, next.item)}
	return verdict{result, next, item.WriteUnits(max(old.size, next.size))}, nil
}

func conditionFailed(w *wire.Write, old row) verdict {
	result := &wire.WriteResult{Status: wire.WriteResult_CONDITION_FAILED}
	if w.ReturnOldOnFailure {
		result.Item = old.item
	}
	return verdict{result: result, units: item.WriteUnits(max(old.size, item.Item(w.Item).Size()))}
}

func successor(w *wire.Write, update expr.Expr, old row) (row, error) {
	switch w.Kind {
	case wire.Write_PUT:
		next := rowOf(w.Item)
		if next.size > item.MaxSize {
			return row{}, item.ErrTooLarge
		}
		return next, nil
	case wire.Write_UPDATE:
		base := old.item
		if !old.exists() {
			base = w.Item
		}
		updated, err := update.Apply(base)
		if !old.exists() && update.OnlyRemoves() {
			return row{}, err
		}
		return rowOf(updated), err
	case wire.Write_DELETE:
		return row{}, nil
	}
	return row{}, item.Invalidf("Unknown kind of write: %d", w.Kind)
}

func returned(returns wire.Write_Returns, update expr.Expr, old, next item.Item) item.Item {
	switch returns {
	case wire.Write_ALL_OLD:
		return old
	case wire.Write_UPDATED_OLD:
		return update.Touched().Apply(old)
	case wire.Write_ALL_NEW:
		return next
	case wire.Write_UPDATED_NEW:
		return update.Touched().Apply(next)
	}
	return nil
}
