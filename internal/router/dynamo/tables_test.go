package dynamo

import (
	"testing"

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
