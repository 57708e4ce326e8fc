package stderr

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestABlockedLogHoldsNobodyUpAndSaysWhatItLost(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	synctest.Test(t, func(t *testing.T) {
		const lines = 50_000
		reader, writer := io.Pipe()
		q := &Queue{to: writer}
		slog.SetDefault(slog.New(slog.NewTextHandler(q, nil)))
		for i := range lines {
			slog.Info("line", "n", i)
			synctest.Wait()
		}
		q.Flush()

		var text strings.Builder
		go io.Copy(&text, reader)
		q.Flush()
		writer.Close()
		synctest.Wait()
		got := strings.Split(strings.TrimSpace(text.String()), "\n")
		kept := got[:len(got)-1]
		for i, line := range kept {
			if !strings.HasSuffix(line, fmt.Sprint("n=", i)) {
				t.Fatalf("line %d is %q", i, line)
			}
		}
		if last := got[len(kept)]; !strings.HasSuffix(last, fmt.Sprint("lines=", lines-len(kept))) || text.Len() > maxQueued+1000 {
			t.Errorf("%d lines were kept, in %d bytes, and then came %q", len(kept), text.Len(), last)
		}
	})
}
