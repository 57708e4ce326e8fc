package admin

import (
	"testing"

	"github.com/google/uuid"

	"heatsink/internal/rpc/wire"
)

func TestTimeToLiveIsNotCalledDisabledWhileItemsMayStillExpire(t *testing.T) {
	for want, table := range map[string]*wire.Table{
		"DISABLED":  {},
		"DISABLING": {TtlStopping: true},
		"ENABLED":   {TtlAttribute: "until"},
		"ENABLING":  {TtlAttribute: "until", TtlStopping: true},
	} {
		if got := timeToLive(table)["TimeToLiveStatus"]; got != want {
			t.Errorf("%v is %s, want %s", table, got, want)
		}
	}
}

func TestATableIDIsAUUID(t *testing.T) {
	one, other := description(&wire.Table{Id: 1})["TableId"].(string), description(&wire.Table{Id: 2})["TableId"].(string)
	if uuid.Validate(one) != nil || len(one) != 36 || one == other {
		t.Errorf("two tables have the IDs %s and %s", one, other)
	}
}
