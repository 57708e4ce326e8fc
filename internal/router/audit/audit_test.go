package audit

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfFailuresIsCountedAndNotListed(t *testing.T) {
	var out bytes.Buffer
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		slog.SetDefault(slog.New(slog.NewTextHandler(&out, nil)))
		failures := NewFailures("signature")
		fail := func() { failures.Log(func() Failure { return Failure{By: "ada"} }) }
		for range linesAtOnce + 1000 {
			fail()
		}
		time.Sleep(time.Second)
		fail()
		synctest.Wait()
	})
	if lines := strings.Count(out.String(), "audit=signature by=ada"); lines != linesAtOnce+1 || !strings.HasSuffix(out.String(), "skipped=1000\n") {
		t.Errorf("%d lines:\n%s", lines, &out)
	}
}
