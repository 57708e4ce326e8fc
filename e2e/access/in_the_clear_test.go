package access

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
)

func operatorOf(c *cluster.Cluster) *client.Client {
	m := c.Manifest()
	return client.New(m.Endpoints(), m.AccessKey, m.SecretKey)
}

// Control would make the change on waking, though the router had crashed by then.
func TestAChangeIsAuditedBeforeItIsAnswered(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Controls: 1, Routers: 1})
	control, router := c.Members(cluster.Control)[0], c.Members(cluster.Router)[0]
	control.Pause()
	defer control.Resume()
	go Send(operatorOf(c), 0, "DeleteTable", "a", `{"TableName":"scores"}`)
	Check(t, workload.Until(Patiently(t), func() error {
		if log := router.LogTail(50); !strings.Contains(log, "audit=attempt call=DeleteTable table=scores") {
			return fmt.Errorf("the attempt is not in the log:\n%s", log)
		}
		return nil
	}))
}

func TestACapturedReadIsNotServedAgain(t *testing.T) {
	if knownbug.Fails(t, "K26", `the copy was served`) {
		return
	}
	m, body := clustertest.Start(t, cluster.Config{}).Manifest(), []byte("{}")
	router, header := m.Endpoints()[0], http.Header{}
	sigv4.NewSigner(m.AccessKey, m.SecretKey).Sign(header, router, client.Dynamo+"ListTables", body, time.Now())
	send := func() int {
		request := must(http.NewRequestWithContext(Patiently(t), http.MethodPost, "http://"+router, bytes.NewReader(body)))
		request.Header = header
		response := must(http.DefaultClient.Do(request))
		response.Body.Close()
		return response.StatusCode
	}
	if status := send(); status != http.StatusOK {
		t.Fatal("the original got a ", status)
	}
	if send() == http.StatusOK {
		t.Error("the copy was served")
	}
}

func TestControlsFolderShowsNoSecret(t *testing.T) {
	if knownbug.Fails(t, "K27", `holds the secret of an access key`) {
		return
	}
	c := clustertest.Start(t, cluster.Config{})
	control, secret := c.Members(cluster.Control)[0], []byte(c.Manifest().SecretKey)
	Check(t, control.Stop())
	Check(t, filepath.WalkDir(control.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && bytes.Contains(must(os.ReadFile(path)), secret) {
			t.Errorf("%s holds the secret of an access key", entry.Name())
		}
		return err
	}))
}
