package terminal

import (
	"strings"
	"testing"
)

func standbyThatIs(state string) map[string]string {
	return map[string]string{
		"DescribeTable": `{"Table": {"TableStatus": "ACTIVE"}}`, "UntagResource": `{}`,
		"ListTagsOfResource": `{"Tags": [{"Key": "heatsink:import:source", "Value": "x"}, {"Key": "heatsink:standby", "Value": "` + state + `"}]}`,
	}
}

// D1123.
func TestAStandbyThatWasRestoredToATimeStaysClosedUnlessItWasReady(t *testing.T) {
	for wasReady, want := range map[bool]string{false: "so it stays closed", true: "Opened 1 tables"} {
		access, said := routerThatAnswers(t, standbyThatIs("restored"))
		err := (&Promote{Names: []string{"players"}, AcceptLoss: true, WasReady: wasReady, Access: access}).Run(t.Context())
		if !strings.Contains(said(err), want) {
			t.Error(said(err))
		}
	}
}
