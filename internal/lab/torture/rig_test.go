package torture

import (
	"testing"

	"heatsink/internal/lab/history"
)

func TestAStoreMustTakeWritesToTheEnd(t *testing.T) {
	type record = []history.Attempt
	try := func(kind history.Kind, key string, outcome history.Outcome) history.Attempt {
		return history.Attempt{Request: history.Request{Table: "t", Key: key, Kind: kind}, Outcome: outcome}
	}
	taken, refused := try(history.Append, "a", history.Done), try(history.Append, "a", history.Unavailable)
	for name, c := range map[string]struct {
		run, after record
		passes     bool
	}{
		"it recovers":                 {record{taken, refused}, record{refused, taken}, true},
		"it stops halfway":            {record{taken, refused}, record{refused}, false},
		"it goes on reading":          {record{taken}, record{refused, try(history.StrongRead, "a", history.Done)}, false},
		"one key stops":               {record{taken}, record{taken, try(history.Append, "b", history.Unknown)}, false},
		"it takes none while at work": {record{refused}, record{taken}, false},
	} {
		if evidence := unserved(c.run, c.after); (len(evidence) == 0) != c.passes {
			t.Errorf("%s: found %q", name, evidence)
		}
	}
}
