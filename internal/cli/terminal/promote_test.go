package terminal

import (
	"regexp"
	"strings"
	"testing"

	"heatsink/internal/lab/knownbug"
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

// These tags are all that a follower leaves when it is killed, however long ago.
func TestPromoteSaysUpToWhenATableWasFollowed(t *testing.T) {
	if knownbug.Fails(t, "D1485", `it gives no time: Opened 1 tables`) {
		return
	}
	access, said := routerThatAnswers(t, standbyThatIs("ready"))
	out := said((&Promote{Names: []string{"players"}, AcceptLoss: true, Access: access}).Run(t.Context()))
	if !regexp.MustCompile(`\d\d:\d\d|may lack`).MatchString(out) {
		t.Error("it gives no time:", out)
	}
}
