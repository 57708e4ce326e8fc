package request

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Digest tells a transaction of writes from any other. It depends on no table's schema, so a retry is still known once one of its tables has gone.
// It is stored with the transaction's ID, and so must never change.
func (t *Transaction) Digest() uint64 {
	sum := xxhash.New()
	var length [4]byte
	for _, a := range t.Actions {
		w := a.Write
		if w == nil {
			return 0
		}
		flags := []byte{byte(w.Kind), 0}
		if w.returnOldOnFailure {
			flags[1] = 1
		}
		for _, field := range [...][]byte{[]byte(a.Table), flags, w.Attributes, w.condition.Compile(), w.update.Compile()} {
			_, _ = sum.Write(binary.BigEndian.AppendUint32(length[:0], uint32(len(field)))) // a hash takes all that it is given
			_, _ = sum.Write(field)
		}
	}
	return sum.Sum64()
}
