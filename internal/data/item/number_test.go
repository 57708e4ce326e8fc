package item

import (
	"fmt"
	"math/big"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestNumberLimits(t *testing.T) {
	nines := strings.Repeat("9", maxDigits)
	for text, want := range map[string]error{
		nines: nil, nines + "000": nil, "0.000" + nines: nil, "-9." + nines[1:] + "E+125": nil, "1e-130": nil, "0e999": nil, ".5": nil, "5.": nil,
		nines + "9": errPrecision, "1e126": errOverflow, "-1e999999999999": errOverflow, "1e-131": errUnderflow,
	} {
		if _, err := Number(text); err != want {
			t.Errorf("%s: got %v, want %v", text, err, want)
		}
	}
	for _, text := range []string{"", "-", ".", "e1", "1e", "1.2.3", " 1", "1 ", "0x1", "1_0", "NaN", "Infinity", "1e1.5", "--1"} {
		if v, err := Number(text); err == nil {
			t.Errorf("%q was read as %s", text, v)
		}
	}
}

// anyNumber favours carries, cancellation and the ends of the range.
func anyNumber() *rapid.Generator[Value] {
	return rapid.Custom(func(t *rapid.T) Value {
		digits := rapid.StringMatching(`-?(0|[1-9]\.([0-9]{0,3}|[0-9]{37}|[09]{0,37}))`).Draw(t, "digits")
		power := rapid.OneOf(rapid.IntRange(-3, 3), rapid.IntRange(minPower, maxPower)).Draw(t, "power")
		text := fmt.Sprintf("%se%d", digits, power)
		v, err := Number(text)
		if err != nil || exact(v.Text()).Cmp(exact(text)) != 0 {
			t.Fatalf("%s was read as %s, %v", text, v, err)
		}
		return v
	})
}

func exact(text string) *big.Rat {
	r, _ := new(big.Rat).SetString(text)
	return r
}

func TestNumbersAgreeWithFractions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			a, b := anyNumber().Draw(t, "a"), anyNumber().Draw(t, "b")
			x, y := exact(a.Text()), exact(b.Text())
			if order, _ := a.Compare(b); order != x.Cmp(y) {
				t.Fatalf("%s against %s gave %d", a, b, order)
			}
			if n, ok := a.Whole(); ok && n != new(big.Int).Quo(x.Num(), x.Denom()).Int64() {
				t.Fatalf("the whole part of %s is not %d", a, n)
			}
			check := func(op func(a, b Value) (Value, error), result *big.Rat) {
				got, err := op(a, b)
				want, wantErr := Number(result.FloatString(maxDigits - minPower))
				if !got.Equal(want) || err != wantErr {
					t.Fatalf("%s and %s gave %s, %v; want %s, %v", a, b, got, err, want, wantErr)
				}
			}
			check(Add, new(big.Rat).Add(x, y))
			check(Subtract, new(big.Rat).Sub(x, y))
		}
	})
}
