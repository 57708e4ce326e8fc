package calls

import "testing"

func TestAStaleOrPartialAnswerIsWrong(t *testing.T) {
	for _, fields := range []bool{false, true} {
		table := newTable(Config{Scale: 1, Fields: fields}, 4000, noIndex)
		stale, partial := table.item(7), table.key(7)
		table.bodies[7]++
		want := []item{table.item(7)}
		if err := same([]item{table.item(7)}, want); err != nil {
			t.Error(err)
		}
		for name, got := range map[string][]item{"stale": {stale}, "partial": {partial}, "another's": {table.item(8)}, "empty": nil} {
			if same(got, want) == nil {
				t.Errorf("with fields %v, an answer that is %s passes", fields, name)
			}
		}
	}
}
