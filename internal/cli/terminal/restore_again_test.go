package terminal

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"heatsink/internal/cli/client"
)

// routerThatAnswers takes its answers by the call's name. Said returns all that a command has said, given its error.
func routerThatAnswers(t *testing.T, answers map[string]string) (_ Access, said func(error) string) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, call, _ := strings.Cut(r.Header.Get("X-Amz-Target"), ".")
		fmt.Fprint(w, cmp.Or(answers[call], "{}"))
	}))
	t.Cleanup(router.Close)
	var out strings.Builder
	return Access{client: client.New([]string{router.URL}, "id", "secret"), out: &out}, func(err error) string { return fmt.Sprint(out.String(), "error: ", err) }
}

func restoreAllWith(t *testing.T, c RestoreAll, answers map[string]string) string {
	access, said := routerThatAnswers(t, answers)
	c.Access = access
	return said(c.Run(t.Context()))
}

// D1104.
func TestARestoreOfLatestDoesNotTakeItsOwnCopiesForWhatIsMeant(t *testing.T) {
	said := restoreAllWith(t, RestoreAll{At: "latest", Suffix: "-r", DryRun: true}, map[string]string{
		"DescribeBackupSet": `{}`, "ListTables": `{"TableNames": ["players-r"]}`,
		"ListTimelines": `{"Timelines": [
			{"TableName": "guilds", "Cluster": "lost", "Windows": [{"First": 100, "Last": 200}]},
			{"TableName": "players", "Cluster": "lost", "Windows": [{"First": 100, "Last": 200}]},
			{"TableName": "players-r", "Cluster": "ours", "Own": true, "Windows": [{"First": 300, "Last": 400}]}]}`,
	})
	if !strings.Contains(said, "several clusters could be meant") {
		t.Error(said)
	}
}

// D1106.
func TestATableThatWasRestoredEarlierIsNotCountedAsRestoredNow(t *testing.T) {
	said := restoreAllWith(t, RestoreAll{Set: "set"}, map[string]string{
		"DescribeBackupSet": `{"Set": {"SetId": "set", "Status": "AVAILABLE"}, "Members": [{"TableName": "gold", "BackupArn": "arn", "Outcome": "SAVED"}]}`,
		"DescribeTable":     `{"Table": {"TableStatus": "ACTIVE", "RestoreSummary": {"SourceBackupArn": "arn", "WithSettings": true}}}`,
	})
	if !strings.Contains(said, "Restored 0 tables") || !strings.Contains(said, "with any later writes: gold.") || !strings.HasSuffix(said, "error: <nil>") {
		t.Error(said)
	}
}

// D1100.
func TestARestoreNamesATableThatWasDeletedBeforeItsTurnInTheSet(t *testing.T) {
	said := restoreAllWith(t, RestoreAll{Set: "set", DryRun: true}, map[string]string{
		"DescribeBackupSet": `{"Set": {"Status": "AVAILABLE"}, "Members": [{"TableName": "gold", "Outcome": "GONE"}, {"TableName": "players", "Outcome": "SAVED"}]}`,
	})
	if !strings.Contains(said, "could not be restored: gold") {
		t.Error(said)
	}
}

// H1242.
func TestTimelinesAreListedThroughARouterThatKnowsNoSourceCluster(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "SourceCluster") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, `{"__type": "com.amazon.coral.validate#ValidationException", "message": "Heatsink does not support the parameter SourceCluster"}`)
			return
		}
		fmt.Fprint(w, `{"Timelines": [{"TableName": "players", "Cluster": "lost"}]}`)
	}))
	defer router.Close()
	access := Access{client: client.New([]string{router.URL}, "id", "secret")}
	for _, cluster := range []string{"", "lost"} {
		if all, err := access.allTimelines(t.Context(), cluster); err != nil || len(all) != 1 {
			t.Errorf("for cluster %q: %v, %v", cluster, all, err)
		}
	}
}

func TestARestoreThatFailsDoesNotCountEarlierCopiesEither(t *testing.T) {
	said := restoreAllWith(t, RestoreAll{Set: "set"}, map[string]string{
		"DescribeBackupSet": `{"Set": {"SetId": "set", "Status": "AVAILABLE"}, "Members": [{"TableName": "gold", "BackupArn": "arn", "Outcome": "SAVED"}, {"TableName": "lost", "Outcome": "GONE"}]}`,
		"DescribeTable":     `{"Table": {"TableStatus": "ACTIVE", "RestoreSummary": {"SourceBackupArn": "arn", "WithSettings": true}}}`,
	})
	if !strings.Contains(said, "error: 0 tables have been restored") {
		t.Error(said)
	}
}

// D1246.
func TestAnotherClusterMustBeNamedForATableThatWasDeletedHere(t *testing.T) {
	for cluster, want := range map[string]string{"": "this cluster has deleted a table players", "staging": "error: <nil>"} {
		said := restoreAllWith(t, RestoreAll{At: second(150).String(), FromCluster: cluster, DryRun: true}, map[string]string{
			"DescribeBackupSet": `{}`, "ListTables": `{}`,
			"ListTimelines": `{"Timelines": [{"TableName": "players", "Cluster": "staging", "DeletedHere": true, "Windows": [{"First": 100, "Last": 200}]}]}`,
		})
		if !strings.Contains(said, want) {
			t.Error(said)
		}
	}
}

// D1484, D1486 and H1487.
func TestAStalledHistoryDoesNotKeepANewerSetOut(t *testing.T) {
	const late, both = `"Status": "AVAILABLE", "CreationDateTime": 9000`, `{"Cluster": "lost"}, {"Cluster": "drill"}`
	for name, c := range map[string]struct {
		set, table, listed string
		refused            bool
	}{
		"its own":                        {late + `, "Cluster": "lost", "Control": "a"`, "players", both, true},
		"its own, without the table":     {late + `, "Cluster": "lost", "Control": "a"`, "guilds", both, true},
		"within shipping's lag":          {`"Status": "AVAILABLE", "CreationDateTime": 260, "Cluster": "lost", "Control": "a"`, "players", both, false},
		"a failed one":                   {`"Status": "FAILED", "CreationDateTime": 9000, "Cluster": "lost", "Control": "a"`, "players", both, false},
		"below level 6":                  {`"Status": "INCOMPLETE", "CreationDateTime": 9000`, "players", both, true},
		"below level 6, of other tables": {late, "guilds", both, false},
		"a listed cluster's":             {late + `, "Cluster": "drill", "Control": "b"`, "players", both, false},
		"perhaps its successor's":        {late + `, "Cluster": "drill", "Control": "b"`, "players", `{"Cluster": "drill"}`, true},
		"an ID that was never shipped":   {late + `, "Cluster": "rebooted", "Control": "a"`, "players", both, true},
		"no ID yet":                      {late + `, "Control": "a"`, "players", both, true},
		"no ID, of other tables":         {late + `, "Control": "b"`, "guilds", both, false},
	} {
		said := restoreAllWith(t, RestoreAll{At: "latest", FromCluster: "lost", DryRun: true}, map[string]string{
			"ListTables": `{}`, "ListBackupSets": `{"Sets": [{"SetId": "nightly", ` + c.set + `}]}`,
			"DescribeBackupSet": `{"Members": [{"TableName": "` + c.table + `", "Outcome": "SAVED"}]}`,
			"ListTimelines":     `{"Timelines": [{"TableName": "players", "Cluster": "lost", "Windows": [{"First": 100, "Last": 200}]}], "Clusters": [` + c.listed + `]}`,
		})
		if strings.Contains(said, "set nightly was begun later") != c.refused || strings.HasSuffix(said, "error: <nil>") == c.refused {
			t.Errorf("%s: %s", name, said)
		}
	}
}

// D1106.
func TestARestoreFailsForACopyThatHasBeenWrittenToSince(t *testing.T) {
	said := restoreAllWith(t, RestoreAll{Set: "set"}, map[string]string{
		"DescribeBackupSet": `{"Set": {"SetId": "set", "Status": "AVAILABLE"}, "Members": [{"TableName": "gold", "BackupArn": "arn", "Outcome": "SAVED"}]}`,
		"DescribeTable":     `{"Table": {"TableStatus": "ACTIVE", "RestoreSummary": {"SourceBackupArn": "arn", "WithSettings": true, "WrittenSince": true}}}`,
	})
	if !strings.Contains(said, "error: 0 tables have been restored, and these have not: gold") {
		t.Error(said)
	}
}
