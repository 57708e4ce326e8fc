package partition

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestOnlyTheImporterThatTheSettingsNameCanWrite(t *testing.T) {
	tb := newTable()
	by := func(importer uint64, id string) *wire.Request {
		req := increment(keyOf(1, 1)).as(id).request()
		req.Importer = importer
		return req
	}
	Configure(tb.parts[0].state, &wire.Settings{Version: 1, Importer: 7})
	if !tb.serve(by(0, "a")).Fenced || !tb.serve(by(9, "b")).Fenced || tb.serve(by(7, "c")).Fenced {
		t.Error("it served another than its importer")
	}
	underWay := tb.evaluate(by(7, "d"), unlimited, unlimited)
	Configure(tb.parts[0].state, &wire.Settings{Version: 2})
	if tb.commit(underWay) || !tb.serve(by(7, "d")).Fenced || tb.serve(by(0, "a")).Fenced {
		t.Error("a write that was evaluated before the import ended took effect after that, or the application's was refused")
	}
}

func TestATableThatHasOpenedRefusesWritesThatWereSignedBefore(t *testing.T) {
	tb := newTable()
	Configure(tb.parts[0].state, &wire.Settings{Version: 1, OpenedMs: epoch.UnixMilli()})
	w := increment(keyOf(1, 1)).as("a")
	if !tb.serve(w.signed(epoch).request()).Fenced || tb.serve(w.signed(epoch.Add(time.Second)).request()).Fenced {
		t.Error("it went by another date")
	}
}
