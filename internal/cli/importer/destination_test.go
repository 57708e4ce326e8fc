package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"testing"
)

// sourceOf returns one whose table has these members in its description, and an item for each key.
func sourceOf(t *testing.T, members string, keys ...string) *fakeCluster {
	from := new(fakeCluster)
	from.create(description{})
	from.table.budgets = budgets{}
	check(t, json.Unmarshal(described(members), &from.table.description))
	for _, key := range keys {
		from.table.items[key] = fmt.Sprintf(`{"pk":{"S":%q}}`, key)
	}
	return from
}

type copier struct {
	*testing.T
	from, to         *fakeCluster
	endpoint, folder string
	budget           int64
}

func newCopier(t *testing.T, from *fakeCluster) *copier {
	return &copier{t, from, new(fakeCluster), "there", t.TempDir(), 20_000}
}

func (c *copier) run() (outcome Outcome, err error) {
	job := &Copy{From: c.from, Endpoint: c.endpoint, To: c.to, Checkpoints: c.folder, Budget: c.budget}
	plans, err := job.Survey(c.Context(), []string{"players"})
	if err == nil {
		err = job.Run(c.Context(), plans, func(o Outcome) { outcome = o })
	}
	return outcome, err
}

func (c *copier) succeeds() Outcome {
	c.Helper()
	c.to.before = nil
	outcome, err := c.run()
	if check(c.T, err); !maps.Equal(c.to.table.items, c.from.table.items) || !maps.Equal(c.to.table.tags, c.from.table.tags) {
		c.Fatalf("the copy has the items %v, and the tags %v", c.to.table.items, c.to.table.tags)
	}
	return outcome
}

func (c *copier) fails(says string) {
	c.Helper()
	_, err := c.run()
	wantError(c.T, err, says)
}

func (c *copier) isKilledAt(call string) {
	c.Helper()
	c.to.killAt(call)
	c.fails(errKilled.Error())
	c.to.before = nil
}

// many are enough keys for a copy to raise the default budgets.
func many() (keys []string) {
	for i := range 1500 {
		keys = append(keys, fmt.Sprint(i))
	}
	return keys
}

// K11.
func TestNoLateWriteOfAStoppedCopyLands(t *testing.T) {
	for _, remade := range []bool{false, true} {
		c := newCopier(t, sourceOf(t, `"ItemCount":2`, "ada", "bob"))
		held := c.to.killAfter(0)
		if c.fails(errKilled.Error()); remade {
			c.to.table = nil
			delete(c.from.table.items, "bob") // so that nothing is sent in its place
		}
		c.folder = t.TempDir()
		c.succeeds()
		wantNoneLands(t, c.to, *held)
	}
}

// D391. No later run sends an item that has left the source, so only the fence stops its held write.
func TestAHeldWriteOfAnItemThatLeftTheSourceNeverLands(t *testing.T) {
	t.Run("it comes after the next run", func(t *testing.T) {
		c, held := stoppedAndLeftBy(t, "bob")
		c.succeeds()
		wantNoneLands(t, c.to, held)
	})
	t.Run("it comes before that run, which then fails", func(t *testing.T) {
		c, held := stoppedAndLeftBy(t, "bob")
		c.to.release(held)
		c.fails("differ from the source's")
	})
}

// stoppedAndLeftBy kills a copy whose writes a router holds, and then deletes the key from its source.
func stoppedAndLeftBy(t *testing.T, key string) (*copier, []fakeCall) {
	c := newCopier(t, sourceOf(t, `"ItemCount":1`, key))
	held := c.to.killAfter(0)
	c.fails(errKilled.Error())
	c.to.before = nil
	delete(c.from.table.items, key)
	return c, *held
}

// D351.
func TestOneSourceNeverPassesForAnother(t *testing.T) {
	for _, second := range []struct{ members, endpoint, whileUnfinished, afterwards string }{
		{`"TableId":"another"`, "there", "another source", errExists.Error()},
		{`"TableId":""`, "elsewhere", "another source", errExists.Error()},
		{`"TableId":"","CreationDateTime":2`, "there", "another source", errExists.Error()},
		{`"TableId":""`, "there", "differ from the source's", "differ from the source's"},
	} {
		for _, finished := range []bool{false, true} {
			c, says := newCopier(t, sourceOf(t, `"TableId":""`, "ada")), second.whileUnfinished
			if c.isKilledAt("Scan"); finished {
				says = second.afterwards
				if c.succeeds(); !c.succeeds().Earlier {
					t.Fatal("it copied the first source again")
				}
			}
			c.from, c.endpoint = sourceOf(t, second.members, "bob"), second.endpoint
			c.fails(says)
		}
	}
}

// D354 and D167.
func TestACopyEndsWithItsSourcesCapacityWhereverItIsKilled(t *testing.T) {
	warm := func(read, write int) string {
		return fmt.Sprintf(`"WarmThroughput":{"ReadUnitsPerSecond":%d,"WriteUnitsPerSecond":%d}`, read, write)
	}
	const small, none = `"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":7}`, noLimit
	for members, want := range map[string][]units{
		warm(120_000, 40_000) + "," + globals(indexOn("by-cup", ","+warm(120_000, 50_000), "cup")):      {{none, none}, {none, none}, {120_000, 40_000}, {120_000, 50_000}},
		warm(12_000, 1000) + "," + globals(indexOn("by-cup", ","+warm(12_000, 1000), "cup")):            {{12_000, none}, {none, none}, {12_000, 2000}, {12_000, 2000}}, // the default here is lower
		`"OnDemandThroughput":{"MaxWriteRequestUnits":90},` + globals(indexOn("by-cup", "", "cup")):     {{none, 90}, {none, none}, {2000, 90}, {2000, 2000}},
		small + "," + globals(indexOn("by-cup", ","+small, "cup")):                                      {{5, 7}, {5, 7}, {5, 7}, {5, 7}},
		small + "," + warm(900, 3) + "," + globals(indexOn("by-cup", ","+small+","+warm(5, 80), "cup")): {{900, 7}, {5, 80}, {900, 7}, {5, 80}},
	} {
		for changes, killed := 0, true; killed; changes++ {
			c := newCopier(t, sourceOf(t, members, many()...))
			left := changes
			c.budget, c.to.before = 2100, func(call fakeCall) error {
				if call.name != "UpdateTable" && call.name != "UntagResource" {
					return nil
				} else if left--; left < 0 {
					return errKilled
				}
				return nil
			}
			_, err := c.run()
			if killed = err != nil; killed {
				c.folder, c.budget = t.TempDir(), 2050
			}
			c.succeeds()
			table, index := c.to.table, c.to.table.globalIndex("by-cup")
			if got := []units{table.billing().Units, index.billing().Units, table.warm(), index.warm()}; !reflect.DeepEqual(got, want) {
				t.Errorf("%s, killed after %d changes: the budgets and the warm throughputs are %v, want %v", members, changes, got, want)
			}
		}
	}
}

// D250.
func TestABudgetThatAnOperatorSetsMeanwhileStays(t *testing.T) {
	c := newCopier(t, sourceOf(t, `"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5}`, many()...))
	c.isKilledAt("PutItem")
	set := c.to.table.budgets
	set.ProvisionedThroughput.WriteCapacityUnits = 800
	c.to.table.setBudgets(set, units{}, units{})
	c.folder = t.TempDir()
	if o := c.succeeds(); o.ReadBudget != 5 || o.WriteBudget != 800 {
		t.Errorf("it ended with %+v", o)
	}
}

// D127.
func TestACopyThatWasStoppedInItsLastStepIsVerifiedAgain(t *testing.T) {
	c := newCopier(t, sourceOf(t, `"ItemCount":1`, "ada"))
	c.isKilledAt("UntagResource")
	c.from.table.items["bob"] = `{"pk":{"S":"bob"}}`
	c.fails("differ from the source's")
}

// H353.
func TestASettingThatTheClusterRejectsIsNamedAndHoldsUpNoOther(t *testing.T) {
	c := newCopier(t, sourceOf(t, globals(indexOn("by-cup", "", "cup"), indexOn("by-zone", "", "zone")), "ada"))
	c.isKilledAt("PutItem")
	c.from.table.expiresBy, c.from.table.tags = "ends", map[string]string{"heatsink:partitions": "2", "team": "red"}
	c.to.before = func(call fakeCall) error {
		var in fakeRequest
		check(t, json.Unmarshal(call.body, &in))
		if u := in.GlobalSecondaryIndexUpdates; len(u) > 0 && u[0].Create.IndexName == "by-cup" || len(in.Tags) > 0 && in.Tags[0].Key == "heatsink:partitions" {
			return rejection("ValidationException")
		}
		return nil
	}
	o, err := c.run()
	if got := c.to.table; err != nil || len(o.Lost) != 2 || got.globalIndex("by-zone") == nil || got.expiresBy != "ends" || len(got.tags) != 1 {
		t.Errorf("it made %+v, lost %q, and ended with %v", got, o.Lost, err)
	}
}

func TestAnUnfinishedImportIsNotCopiedOn(t *testing.T) {
	first := newCopier(t, sourceOf(t, `"ItemCount":1`, "ada"))
	first.isKilledAt("PutItem")
	newCopier(t, first.to).fails("unfinished")
}

// D401. The application has begun to use the table, so the run that wakes finds it unlike its source.
func TestACopyThatWasOvertakenDoesNotAdviseDeletingTheTable(t *testing.T) {
	for _, call := range []string{"PutItem", "Scan"} {
		for _, overtaken := range []bool{true, false} {
			c := newCopier(t, sourceOf(t, `"ItemCount":1`, "ada"))
			c.to.before = func(next fakeCall) error {
				if next.name != call {
					return nil
				}
				if c.to.setBefore(nil); overtaken {
					(&copier{t, c.from, c.to, c.endpoint, t.TempDir(), c.budget}).succeeds()
				}
				c.to.table.items["bob"] = `{"pk":{"S":"bob"}}`
				return nil
			}
			if _, err := c.run(); errors.Is(err, errTakenOver) != overtaken || errors.Is(err, errChanged) == overtaken {
				t.Errorf("paused at its %s, and overtaken: %v. It ended with %v", call, overtaken, err)
			}
		}
	}
}

// D401.
func TestAFinishedCopyWhoseSourceHasNoIDIsNotCalledBrokenOnceInUse(t *testing.T) {
	c := newCopier(t, sourceOf(t, `"TableId":""`, "ada"))
	c.succeeds()
	clear(c.to.table.items)
	if _, err := c.run(); !errors.Is(err, errMayBeInUse) || errors.Is(err, errChanged) {
		t.Errorf("it ended with %v", err)
	}
}

// D402.
func TestATableThatIsBeingMadeOrDeletedIsNotCopied(t *testing.T) {
	for _, status := range []string{"CREATING", "DELETING"} {
		c := newCopier(t, sourceOf(t, fmt.Sprintf(`"TableStatus":%q`, status), "ada"))
		if c.fails(status); c.to.table != nil {
			t.Errorf("a table was made for one that is %s", status)
		}
	}
	newCopier(t, sourceOf(t, `"TableStatus":"UPDATING"`, "ada")).succeeds()
}
