package controller

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func TestATableIsShownAsEncryptedOnlyWhileTheOperatorDeclaresIt(t *testing.T) {
	w := newWorld(t, 3)
	asked := spec("players", 5)
	asked.Encrypted = true
	declare := func(encrypted bool, at level.Level) {
		w.cfg.EncryptedAtRest = encrypted
		w.holdLevel(at)
	}
	shown := func(want bool) {
		t.Helper()
		if got := w.must(w.DescribeTable("players")).Encrypted; got != want {
			t.Errorf("shown as encrypted: %v, want %v", got, want)
		}
	}
	for _, c := range []struct {
		declared bool
		at       level.Level
		remedy   string
	}{{true, level.Encryption - 1, "upgrade --finish"}, {false, level.Encryption, "--encrypted-at-rest"}} {
		declare(c.declared, c.at)
		if _, err := w.CreateTable(w.clock, w.call(), 0, asked); err == nil || !strings.Contains(err.Error(), c.remedy) {
			t.Fatalf("%+v: got %v", c, err)
		}
	}
	declare(true, level.Encryption)
	w.must(w.CreateTable(w.clock, w.call(), 0, asked))
	w.run(time.Second)
	shown(true)
	w.update(&wire.TableUpdate{Encrypted: new(false)})
	shown(false)
	w.update(&wire.TableUpdate{Encrypted: new(true)})
	shown(true)

	declare(false, level.Encryption)
	shown(false)
	w.update(budgets(6))
	w.wantRejected("asking again", &wire.TableUpdate{Name: "players", Encrypted: new(true)}, codes.InvalidArgument)
}
