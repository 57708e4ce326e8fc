package importer

import (
	"os"
	"path/filepath"
	"testing"

	"heatsink/internal/data/itemfile"
)

// D350.
func TestAnUnfinishedExportIsRefused(t *testing.T) {
	for _, name := range []string{"_started", itemfile.SummaryName, "manifest-files.md5", "manifest-summary.md5"} {
		dir, paths := writeExport(t, 50)
		data := filepath.Dir(paths[0])
		check(t, os.WriteFile(filepath.Join(data, "..", name), []byte("{}"), 0o600))
		loadWhole(t, new(fakeCluster), data, t.TempDir(), 50)
		check(t, os.Remove(filepath.Join(data, "..", itemfile.ManifestName)))
		for _, named := range []string{dir, filepath.Dir(data), data} {
			_, err := Open(named)
			wantError(t, err, "unfinished")
		}
	}
}

func TestAnExportIsHeldToItsSummary(t *testing.T) {
	for summary, says := range map[string]string{
		"\ufeff" + `{"itemCount":10,"exportType":"FULL_EXPORT","outputFormat":"DYNAMODB_JSON"}`: "",
		`{"itemCount":11}`:                    "counts 11 items, but the files hold 10",
		`{"exportType":"INCREMENTAL_EXPORT"}`: "only a full export",
		`{"outputFormat":"ION"}`:              "format is ION",
		`{"itemCount":`:                       itemfile.SummaryName,
	} {
		dir, paths := writeExport(t, 10)
		check(t, os.WriteFile(filepath.Join(paths[0], "..", "..", itemfile.SummaryName), []byte(summary), 0o600))
		if _, err := load(t, new(fakeCluster), dir, t.TempDir()); says == "" {
			check(t, err)
		} else {
			wantError(t, err, says)
		}
	}
}

func TestAForgottenSortKeyLosesNoItems(t *testing.T) {
	dir := exportOf(t, `{"Item":{"pk":{"S":"a"},"sk":{"N":"1"}}}`+"\n"+`{"Item":{"pk":{"S":"a"},"sk":{"N":"2"}}}`)
	f := file{path: filepath.Join(dir, "0.json.gz")}
	check(t, f.measure())
	check(t, os.WriteFile(filepath.Join(dir, itemfile.ManifestName), []byte(`{"dataFileS3Key":"0.json.gz","md5Checksum":"`+f.md5+`"}`), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, itemfile.SummaryName), []byte(`{"itemCount":2}`), 0o600))
	_, err := load(t, new(fakeCluster), dir, t.TempDir())
	wantError(t, err, "Is there a sort key?")
}

func TestOnlyAManifestShowsThatATableWasEmpty(t *testing.T) {
	_, err := load(t, new(fakeCluster), exportOf(t, ""), t.TempDir())
	wantError(t, err, "hold no items")
	dir, _ := writeExport(t, 0)
	loadWhole(t, new(fakeCluster), dir, t.TempDir(), 0)
}
