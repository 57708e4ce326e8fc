package usage

import (
	"encoding/binary"
	"errors"

	"heatsink/internal/fairness/traffic"
)

// A row is one table's hour: its traffic.Units, and then these.
type row [storedBytes + 1]uint64

const (
	peakReads   = len(traffic.Units{}) + iota // halves in the busiest slot
	peakWrites                                // likewise
	storedBytes                               // one more than the last measurement, or zero if there has been none
)

// add takes later figures of the same table and hour.
func (r *row) add(more *row) {
	for i := range peakReads {
		r[i] += more[i]
	}
	r[peakReads], r[peakWrites] = max(r[peakReads], more[peakReads]), max(r[peakWrites], more[peakWrites])
	if more[storedBytes] != 0 {
		r[storedBytes] = more[storedBytes]
	}
}

// An hour's file is a list of rows. Each is its label's place, its length in a byte, and its figures, last first, as varints.
// The length lets a query skip other tables' rows. The zeros at its end are left out, which is all but the size for an idle table.

func appendRow(file []byte, label int, r *row) []byte {
	file = append(binary.AppendUvarint(file, uint64(label)), 0)
	start, end := len(file), len(file)
	for i := len(r) - 1; i >= 0; i-- {
		if file = binary.AppendUvarint(file, r[i]); r[i] != 0 {
			end = len(file)
		}
	}
	file[start-1] = byte(end - start)
	return file[:end]
}

var errMalformed = errors.New("a file of the usage ledger is malformed")

// eachRow visits a file's rows, whose labels must be fewer than so many.
func eachRow(file []byte, labels int, visit func(label int, figures []byte)) error {
	for len(file) > 0 {
		label, n := binary.Uvarint(file)
		if n <= 0 || label >= uint64(labels) || n >= len(file) || n+1+int(file[n]) > len(file) {
			return errMalformed
		}
		end := n + 1 + int(file[n])
		visit(int(label), file[n+1:end])
		file = file[end:]
	}
	return nil
}

func decodeRow(figures []byte) (r row) {
	for i, n := len(r)-1, 0; i >= 0 && len(figures) > 0; i-- {
		if r[i], n = binary.Uvarint(figures); n <= 0 {
			break
		}
		figures = figures[n:]
	}
	return r
}
