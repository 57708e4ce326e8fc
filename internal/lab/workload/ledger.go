package workload

import (
	"bytes"
	"encoding/gob"
	"slices"

	"heatsink/internal/lab/history"
)

const pageLength = 4096

// A ledger keeps attempts in order. The zero value is empty.
//
// Until they are read, full pages are kept as bytes, which the garbage collector needn't search. It takes seconds to go through millions
// of attempts, and holds the clients up meanwhile, which would be recorded as late answers. See journal/bugs/h1541-clients-waited-for-the-collector.md.
type ledger struct {
	read   [][]history.Attempt
	packed [][]byte
	latest []history.Attempt
}

func (l *ledger) add(a history.Attempt) {
	if l.latest = append(l.latest, a); len(l.latest) < pageLength {
		return
	}
	var page bytes.Buffer
	if err := gob.NewEncoder(&page).Encode(l.latest); err != nil {
		panic(err) // only a field of a type that gob can't take
	}
	l.packed, l.latest = append(l.packed, bytes.Clone(page.Bytes())), l.latest[:0]
}

// all returns a slice of the caller's own.
func (l *ledger) all() []history.Attempt {
	for _, page := range l.packed {
		var attempts []history.Attempt
		if err := gob.NewDecoder(bytes.NewReader(page)).Decode(&attempts); err != nil {
			panic(err)
		}
		l.read = append(l.read, attempts)
	}
	l.packed = nil
	return slices.Concat(append(slices.Clip(l.read), l.latest)...)
}
