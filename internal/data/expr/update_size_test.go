package expr

import (
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/data/item"
)

func TestAnUpdateIsLimitedByItsResultAndByWhatItWrites(t *testing.T) {
	for _, c := range []struct {
		update, before string
		short          int // of item.MaxSize, for the largest result that is accepted
	}{
		{"SET b = :v", `{"k":{"S":"x"}}`, 3 + 19 - 2},
		{"SET b = :v", `{"k":{"S":"x"},"u":{"S":"0123456789"}}`, 3 + 19 - 2 - 11},
		{"SET b = :v", `{"k":{"S":"a key that is longer than the action"}}`, 0},
		{"SET b = :v, c = k", `{"k":{"S":"x"}}`, 3 + 19 + 19 - 2},
		{"SET b = :v REMOVE r", `{"k":{"S":"x"},"r":{"S":"y"}}`, 3 + 19 + 2 - 2},
		{"SET b.c = :v", `{"k":{"S":"x"},"b":{"M":{}}}`, 3 + 19 - 2},
		{"SET b[0] = :v", `{"k":{"S":"x"},"b":{"L":[]}}`, 3 + 19 + 1 - 2},
	} {
		apply := func(bytes int) (item.Item, error) {
			p, _ := NewParser(nil, mustItem(fmt.Sprintf(`{":v":{"S":"%s"}}`, strings.Repeat("v", bytes))))
			update, err := p.Update(c.update)
			return shipped(t, update, err).Apply(mustItem(c.before))
		}
		empty, _ := apply(0)
		most := item.MaxSize - c.short - empty.Size()
		_, atLimit := apply(most)
		if _, over := apply(most + 1); atLimit != nil || over != ErrTooLarge {
			t.Errorf("%s on %s: at the limit %v, and a byte over %v", c.update, c.before, atLimit, over)
		}
	}
}
