package upgrade

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
)

func TestATableThatIsImportedIntoRelease05RejectsItsSourcesUUIDv7s(t *testing.T) {
	if knownbug.Fails(t, "D1121", `the source's write was applied again`) {
		return
	}
	id, export := uuid.Must(uuid.NewV7()).String(), t.TempDir()
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	_, err := zip.Write([]byte(`{"Item":{"pk":{"S":"ann"},"gold":{"N":"100"}}}`))
	Check(t, errors.Join(err, zip.Close()))
	Check(t, os.WriteFile(filepath.Join(export, "items.json.gz"), file.Bytes(), 0o600))

	s := start(t, clustertest.Release(t, release05), cluster.Config{}, 1)
	_, err = s.command("import", "purses", export, "--partition-key", "pk", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
	Check(t, err)
	if _, failure := callerOf(t, s.Machines.Cluster, 0).under(id).call("UpdateItem", Fields{
		"TableName": "purses", "Key": Fields{"pk": Fields{"S": "ann"}}, "UpdateExpression": "ADD gold :n", "ExpressionAttributeValues": Fields{":n": Fields{"N": "100"}},
	}); failure == "" {
		t.Error("the source's write was applied again")
	}
}
