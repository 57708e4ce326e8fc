package controller

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A tenant has a limited key for the tables named t.*.
type tenant struct{ *world }

func newTenant(t *testing.T, limits *wire.Usage) tenant {
	w := newWorld(t, 3)
	if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "tenant", Tables: []string{"t.*", "t.a*"}, Admin: true, Limits: limits}); err != nil {
		t.Fatal(err)
	}
	w.activeTable("unrelated", 5000)
	return tenant{w}
}

func (w tenant) createTable(name string, budget uint64, tags ...string) error {
	table := spec(name, budget, tags...)
	table.CreatedBy = "tenant"
	_, err := w.CreateTable(w.clock, w.call(), 0, table)
	return err
}

func (w tenant) setBudget(name string, budget uint64) error {
	_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: name, By: "tenant", Billing: spec(name, budget).Billing})
	return err
}

func (w tenant) reserve(name string, hash uint64) error {
	return w.Limits.ReserveSplit(w.clock, &wire.PartitionBoundary{Table: name, Hash: hash, By: "tenant"})
}

func (w tenant) allowed(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w tenant) refused(limit string, err error) {
	w.t.Helper()
	if err == nil || !strings.Contains(err.Error(), "limited to "+limit) {
		w.t.Fatalf("want the limit of %s, got %v", limit, err)
	}
}

func (w tenant) changeController() {
	w.commit()
	w.failOver()
	w.run(5 * time.Second)
}

func TestATableCountsFromItsCreationUntilItIsGone(t *testing.T) {
	w := newTenant(t, &wire.Usage{Tables: 2})
	w.allowed(w.createTable("t.a", 1))
	w.allowed(w.createTable("t.b", 1))
	w.refused("2 tables", w.createTable("t.c", 1))
	w.changeController()
	w.must(w.DeleteTable(w.clock, w.call(), "t.a"))
	w.refused("2 tables", w.createTable("t.c", 1))
	w.run(10 * time.Second)
	w.allowed(w.createTable("t.c", 1))

	backup := &wire.Backup{Id: "b", Status: wire.Backup_AVAILABLE, Table: spec("t.a", 1)}
	_, err := w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "t.d", By: "tenant"}, backup)
	w.refused("2 tables", err)
}

func TestALoweredBudgetCountsUntilItIsInForce(t *testing.T) {
	w := newTenant(t, &wire.Usage{Budget: 200}) // reads and writes
	w.allowed(w.createTable("t.a", 90))
	w.allowed(w.createTable("t.b", 10))
	w.run(time.Second)
	w.refused("200 units", w.setBudget("t.b", 11))
	w.deliver = func(Command) bool { return false }
	w.allowed(w.setBudget("t.a", 20))
	w.allowed(w.setBudget("t.a", 10))
	w.changeController()
	w.refused("200 units", w.setBudget("t.b", 11))
	w.deliver = nil
	w.run(20 * time.Second)
	w.allowed(w.setBudget("t.b", 90))

	w.activeTable("t.made-by-an-operator", 100)
	w.allowed(w.setBudget("t.b", 50))
}

func TestPartitionsCountBeforeTheyExist(t *testing.T) {
	w := newTenant(t, &wire.Usage{Partitions: 6})
	needsFour, needsEight := w.cfg.Ceiling, 2*w.cfg.Ceiling
	w.refused("6 partitions", w.createTable("t.a", 1, partitionsTag, "7"))
	w.refused("6 partitions", w.createTable("t.a", needsEight, partitionsTag, "1"))
	w.allowed(w.createTable("t.a", needsEight, partitionsTag, "1", reshapeTag, "off"))
	w.allowed(w.createTable("t.b", 1))
	w.run(time.Second)
	_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: "t.a", By: "tenant", RemoveTags: []string{reshapeTag}})
	w.refused("6 partitions", err)
	w.refused("6 partitions", w.setBudget("t.b", needsEight))
	w.allowed(w.setBudget("t.b", needsFour))

	w.allowed(w.reserve("t.a", 100))
	w.allowed(w.reserve("t.a", 100))
	w.allowed(w.reserve("t.a", 0)) // a partition starts there
	w.refused("6 partitions", w.reserve("t.a", 200))
	w.changeController()
	w.refused("6 partitions", w.reserve("t.a", 200))
	w.run(reservationLife) // that split was never made
	w.allowed(w.reserve("t.a", 200))
}

func TestAKeyThatMakesKeysCannotBeLimited(t *testing.T) {
	w := newWorld(t, 3)
	if _, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "k", Tables: []string{"*"}, Admin: true, Limits: &wire.Usage{Tables: 1}}); err == nil {
		t.Error("it was created")
	}
}
