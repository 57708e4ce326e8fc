package inspect

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestNamesInCSVStayText(t *testing.T) {
	for name, want := range map[string]string{
		"": "", "eu.match": "eu.match", `a,"b"` + "\nc": `a,"b"` + "\nc", "a=b": "a=b",
		"=1+1": "'=1+1", "+1": "'+1", "-table": "'-table", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\tx": "'\tx", "＝1": "'＝1", "'x": "''x",
	} {
		records, err := csv.NewReader(strings.NewReader(usageCSV([]UsageRow{{Name: name, ReadUnits: 1e21, WriteUnits: 0.5}}, true))).ReadAll()
		if err != nil || len(records) != 2 || records[1][2] != want || records[1][3] != "1"+strings.Repeat("0", 21) || records[1][4] != "0.5" {
			t.Errorf("%q became %q: %v", name, records, err)
		}
	}
}
