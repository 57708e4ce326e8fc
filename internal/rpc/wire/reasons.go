package wire

import "slices"

// Reasons are the outcome of a cancelled transaction: a byte for each of its items, in the client's order.
// That is the WriteResult_Status that the item had at the moment of the decision.
//
// Every item records all the reasons under the transaction's ID. A reason's detail, which is a message or the item that failed its
// condition, can be large. So only its own item records that, and has paid for it. See journal/cancellations.md.
type Reasons []byte

// detailMark is set in a reason that has a detail.
const detailMark = 1 << 7

// ReasonFor takes an item's WriteResult. It returns zero if the item is not to blame.
func ReasonFor(result []byte) byte {
	r := decodeResult(result)
	if r.Status != WriteResult_OK && len(r.Item)+len(r.Message) > 0 {
		return byte(r.Status) | detailMark
	}
	return byte(r.Status)
}

// ReasonsIn returns those in a recorded WriteResult, or nil if that is no cancellation's.
func ReasonsIn(result []byte) Reasons { return decodeResult(result).Reasons }

// Any reports whether some item is to blame.
func (rs Reasons) Any() bool {
	return slices.ContainsFunc(rs, func(reason byte) bool { return reason != 0 })
}

// HasDetail reports whether an item's record says more than its reason does.
func (rs Reasons) HasDetail(i int) bool { return rs[i]&detailMark != 0 }

// Record turns an item's own WriteResult into the one that it records.
func (rs Reasons) Record(result []byte) []byte {
	r := decodeResult(result)
	if r.Status == WriteResult_OK {
		r = &WriteResult{Status: WriteResult_BLAMELESS}
	}
	r.Reasons = rs
	return encodeResult(r)
}

// Explain returns the body of an item's TransactionResult_Part. Its record is empty if it wasn't needed, or has gone with its table.
func (rs Reasons) Explain(i int, record []byte) []byte {
	if rs.HasDetail(i) && len(record) > 0 {
		return record
	}
	return encodeResult(&WriteResult{Status: WriteResult_Status(rs[i] &^ detailMark)})
}

// decodeResult takes what can't be read for a failure.
func decodeResult(body []byte) *WriteResult {
	r := new(WriteResult)
	if r.UnmarshalVT(body) != nil {
		return &WriteResult{Status: WriteResult_INVALID}
	}
	return r
}

func encodeResult(r *WriteResult) []byte {
	body, _ := r.MarshalVT() // generated code, which can't fail
	return body
}
