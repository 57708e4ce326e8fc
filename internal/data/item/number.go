package item

import (
	"bytes"
	"math"
	"strconv"
	"strings"
)

// A number's payload sorts as the number does, so comparisons and sort keys need no arithmetic:
//
//	zero      2
//	positive  3, the first digit's power of ten less minPower, then each digit plus one in four bits
//	negative  1, then the same with every bit flipped, and always a final four bits of ones
//
// The final ones put -1.2 after -1.23, as running out of digits puts 1.2 before 1.23.
const (
	negative byte = 1
	zero     byte = 2
	positive byte = 3

	maxDigits = 38
	minPower  = -130
	maxPower  = 125
)

const (
	errPrecision Invalid = "Attempting to store more than 38 significant digits in a Number"
	errOverflow  Invalid = "Number overflow. Attempting to store a number with magnitude larger than supported range"
	errUnderflow Invalid = "Number underflow. Attempting to store a number with magnitude smaller than supported range"
)

// A decimal is a number taken apart. Zero has no digits.
type decimal struct {
	negative bool
	power    int // of the first digit
	count    int
	digits   [maxDigits]byte // the first and the last are not zero
}

// Number returns the value of type N that the text spells.
func Number(text string) (Value, error) {
	payload, err := appendNumber(nil, []byte(text))
	if err != nil {
		return Value{}, err
	}
	return Value{N, payload}, nil
}

// Int returns a value of type N.
func Int(n int64) Value {
	v, _ := Number(strconv.FormatInt(n, 10)) // every int64 is in range
	return v
}

// Whole returns a number's integer part, if v is a number and that has at most 18 digits.
func (v Value) Whole() (n int64, ok bool) {
	d := decodeDecimal(v.payload)
	if v.Type != N || d.power >= 18 {
		return 0, false
	}
	for i := 0; i <= d.power; i++ {
		n = 10*n + int64(d.digits[i])
	}
	if d.negative {
		n = -n
	}
	return n, true
}

// Add returns the exact sum of two numbers, or an error if no number can hold it.
func Add(a, b Value) (Value, error) { return sum(decodeDecimal(a.payload), decodeDecimal(b.payload)) }

// Subtract is like Add.
func Subtract(a, b Value) (Value, error) {
	d := decodeDecimal(b.payload)
	d.negative = !d.negative
	return sum(decodeDecimal(a.payload), d)
}

// sum adds as one does on paper, the number of larger magnitude on top.
func sum(a, b decimal) (Value, error) {
	if a.count == 0 || b.count > 0 && (a.power < b.power || a.power == b.power && bytes.Compare(a.digits[:], b.digits[:]) < 0) {
		a, b = b, a
	}
	if b.count == 0 {
		return Value{N, a.encode(nil)}, nil
	}
	sign := 1
	if a.negative != b.negative {
		sign = -1
	}
	var room [1 + maxPower - minPower + maxDigits]byte
	top := a.power + 1 // for the last carry
	columns := room[:top-min(a.power-a.count, b.power-b.count)]
	for i, carry := len(columns)-1, 0; i >= 0; i-- {
		column := 10 + carry + a.digitAt(top-i) + sign*b.digitAt(top-i)
		columns[i], carry = byte(column%10), column/10-1
	}
	result := decimal{negative: a.negative}
	if err := result.set(columns, top); err != nil {
		return Value{}, err
	}
	return Value{N, result.encode(nil)}, nil
}

func (d *decimal) digitAt(power int) int {
	if i := d.power - power; 0 <= i && i < d.count {
		return int(d.digits[i])
	}
	return 0
}

// set takes digits that may have zeros at either end, and the power of the first.
func (d *decimal) set(digits []byte, power int) error {
	trimmed := bytes.TrimLeft(digits, "\x00")
	power -= len(digits) - len(trimmed)
	switch trimmed = bytes.TrimRight(trimmed, "\x00"); {
	case len(trimmed) == 0:
		return nil
	case len(trimmed) > maxDigits:
		return errPrecision
	case power > maxPower:
		return errOverflow
	case power < minPower:
		return errUnderflow
	}
	d.power, d.count = power, copy(d.digits[:], trimmed)
	return nil
}

// appendNumber appends the payload of the number that the text spells.
func appendNumber(dst, text []byte) ([]byte, error) {
	var d decimal
	var room [maxDigits]byte
	digits, point, rest := room[:0], -1, text
	if len(rest) > 0 && (rest[0] == '-' || rest[0] == '+') {
		d.negative, rest = rest[0] == '-', rest[1:]
	}
	for ; len(rest) > 0; rest = rest[1:] {
		if c := rest[0]; '0' <= c && c <= '9' {
			digits = append(digits, c-'0')
		} else if c == '.' && point < 0 {
			point = len(digits)
		} else {
			break
		}
	}
	if point < 0 {
		point = len(digits)
	}
	exponent, ok := parseExponent(rest)
	if !ok || len(digits) == 0 {
		return dst, notANumber(text)
	}
	if err := d.set(digits, point-1+exponent); err != nil {
		return dst, err
	}
	return d.encode(dst), nil
}

func parseExponent(text []byte) (exponent int, ok bool) {
	if len(text) == 0 {
		return 0, true
	}
	exponent, err := strconv.Atoi(string(text[1:]))
	const far = math.MaxInt32 / 2 // out of range, yet safe to add a length to
	return max(-far, min(exponent, far)), err == nil && text[0]|0x20 == 'e'
}

func notANumber(text []byte) error {
	if len(text) == 0 {
		return Invalid("The parameter cannot be converted to a numeric value")
	}
	return Invalid("The parameter cannot be converted to a numeric value: " + string(text))
}

func (d *decimal) encode(dst []byte) []byte {
	if d.count == 0 {
		return append(dst, zero)
	}
	sign, flip, nibbles := positive, byte(0), d.count
	if d.negative {
		sign, flip, nibbles = negative, 0xff, d.count+1
	}
	nibble := func(i int) byte {
		if i < d.count {
			return d.digits[i] + 1
		}
		return 0
	}
	dst = append(dst, sign, byte(d.power-minPower)^flip)
	for i := 0; i < nibbles; i += 2 {
		dst = append(dst, (nibble(i)<<4|nibble(i+1))^flip)
	}
	return dst
}

func decodeDecimal(payload []byte) (d decimal) {
	if len(payload) < 3 {
		return d
	}
	var flip byte
	if d.negative = payload[0] == negative; d.negative {
		flip = 0xff
	}
	d.power = int(payload[1]^flip) + minPower
	for packed := payload[2:]; d.count < min(2*len(packed), maxDigits); d.count++ {
		nibble := (packed[d.count/2] ^ flip) >> (4 - 4*(d.count%2)) & 0xf
		if nibble == 0 {
			break
		}
		d.digits[d.count] = (nibble - 1) % 10
	}
	return d
}

// appendNumberText writes a number as DynamoDB does: in full, with no exponent.
func appendNumberText(dst, payload []byte) []byte {
	d := decodeDecimal(payload)
	if d.negative {
		dst = append(dst, '-')
	}
	if d.power < 0 {
		dst = append(append(dst, "0."...), zeros[:-d.power-1]...)
	}
	for i, digit := range d.digits[:d.count] {
		if i > 0 && i == d.power+1 {
			dst = append(dst, '.')
		}
		dst = append(dst, '0'+digit)
	}
	return append(dst, zeros[:max(0, d.power+1-d.count)]...)
}

// zeros are copied, since two stored bytes can stand for over a hundred of them.
var zeros = strings.Repeat("0", -minPower)

// numberSize follows DynamoDB, which stores a byte for each pair of digits counted
// from the decimal point, one for the exponent, and one more for a minus sign.
func numberSize(payload []byte) int {
	d := decodeDecimal(payload)
	if d.count == 0 {
		return 1
	}
	size := 1 + d.power>>1 - (d.power-d.count+1)>>1 + 1
	if d.negative {
		size++
	}
	return size
}
