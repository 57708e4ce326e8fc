package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"heatsink/internal/cli/client"
)

// planTime is for restore-all --at.
func (c *RestoreAll) planTime(ctx context.Context) (*restorePlan, error) {
	var at second
	if c.At != "latest" {
		t, err := time.Parse(time.RFC3339, c.At)
		if at = second(t.Unix()); err != nil || at <= 0 {
			return nil, fmt.Errorf(`--at takes "latest", or a time with its zone, such as %s`, time.Now().Format(time.RFC3339))
		}
	}
	present, err := c.tableNames(ctx)
	if err != nil {
		return nil, err
	}
	found, err := c.findSecond(ctx, at, present)
	var plan *restorePlan
	if err == nil {
		plan, err = c.planFrom(ctx, found, present)
	}
	if err != nil && found.rivals != "" {
		return nil, fmt.Errorf("%w.\nThese clusters have such tables in the store. Choose one with --from-cluster:%s", err, found.rivals)
	} else if found.rivals != "" {
		fmt.Fprintf(os.Stderr, "Only this cluster's tables are restored. For another's, give --from-cluster:%s\n", found.rivals)
	}
	return plan, err
}

// A restoreSource is the cluster and the second that are meant.
type restoreSource struct {
	timelines []timeline
	at        second
	rivals    string // a line for each cluster, if there is a choice
}

func (c *RestoreAll) planFrom(ctx context.Context, found restoreSource, present []string) (*restorePlan, error) {
	timelines, at := found.timelines, found.at
	if !timelines[0].Own && c.FromCluster == "" {
		if err := c.checkDescent(ctx, timelines, present); err != nil {
			return nil, err
		}
	}
	if !timelines[0].Own && c.At == "latest" {
		if err := c.checkNoSetIsNewer(ctx, timelines, at); err != nil {
			return nil, err
		}
	}
	plan := planSecond(timelines, at, c.Suffix)
	if !timelines[0].Own {
		plan.source += ", as cluster " + timelines[0].Cluster + " had them"
	} else if len(c.Tag) == 0 { // the tags of the others aren't known
		c.noteUnprotected(plan, present, timelines)
	}
	if c.At == "latest" && !c.DryRun {
		plan.again = "The same command with --at " + at.String()
		if err := c.checkNamesAreFree(ctx, plan, present); err != nil {
			return nil, err
		}
		fmt.Fprintf(os.Stderr, "Restoring %d tables %s.\n", len(plan.tables), plan.source)
	}
	return plan, nil
}

// checkNoSetIsNewer is for a lost cluster whose shipping may have stalled. Its old items would take the names that a newer set needs.
//
// A set's label can't always tell. There is none below level 6, and a cluster that is founded again while shipping is stalled has
// no ID, or one that the store never learns. So a set that has one of the tables counts, unless it is known to be another cluster's.
func (c *RestoreAll) checkNoSetIsNewer(ctx context.Context, theirs []timeline, at second) error {
	var list struct{ Sets []backupSet }
	if err := c.client.Insist(ctx, client.Operator+"ListBackupSets", object{}, &list); err != nil {
		return c.advise(err)
	}
	newer := slices.DeleteFunc(list.Sets, func(s backupSet) bool { return !s.restorable() || s.CreationDateTime <= float64(at)+catchUp.Seconds() })
	if len(newer) == 0 {
		return nil
	}
	slices.SortFunc(newer, func(a, b backupSet) int { return cmp.Compare(b.CreationDateTime, a.CreationDateTime) })
	cluster := theirs[0].Cluster
	others := c.clustersBeside(ctx, cluster)
	for _, set := range newer {
		if set.Cluster == cluster || !others[set.Cluster] && c.mayHoldAny(ctx, set, theirs) {
			return fmt.Errorf("nothing has been restored, since the history of cluster %s ends at %v, and the backup set %s was begun later, at %v. "+
				"Restore that set if it is that cluster's, whose ID may have changed. If it isn't, and for any tables that it lacks, give --at %[2]v",
				cluster, at, set.ID, second(set.CreationDateTime))
		}
	}
	return nil
}

// clustersBeside returns the IDs that are known to be other clusters'. None is if the store doesn't list this one, since any may be its next.
func (c *RestoreAll) clustersBeside(ctx context.Context, cluster string) map[string]bool {
	var list timelinePage
	if c.call(ctx, client.Operator+"ListTimelines", object{}, &list) != nil { // another's damage must not stop a restore that needs no answer
		return nil
	}
	listed := map[string]bool{}
	for _, past := range list.Clusters {
		listed[past.Cluster] = true
	}
	if !listed[cluster] {
		return nil
	}
	delete(listed, cluster)
	return listed
}

// mayHoldAny goes by names, since a table may have been made again after its history ended.
func (c *RestoreAll) mayHoldAny(ctx context.Context, set backupSet, tables []timeline) bool {
	contents, err := c.describeSet(ctx, set.ID)
	saved := map[string]bool{}
	for _, member := range contents.saved {
		saved[member.TableName] = true
	}
	return err != nil || slices.ContainsFunc(tables, func(t timeline) bool { return saved[t.TableName] })
}

// latestSpreadS is how far apart two tables' latest times may be, for "latest" to take the earlier.
const latestSpreadS = 3600

// catchUp is how long "latest" waits for the tables to reach a second that all of them can be restored to.
const catchUp = 3 * time.Minute

// findSecond takes zero for the latest time.
func (c *RestoreAll) findSecond(ctx context.Context, wanted second, present []string) (restoreSource, error) {
	for began, notice := time.Now(), (&rate.Sometimes{First: 1}); ; {
		all, err := c.allTimelines(ctx, c.FromCluster)
		if err != nil {
			return restoreSource{}, err
		}
		copied := wanted == 0 && c.FromCluster == "" && hasCopiesOfOthers(all, c.Suffix, c.selects)
		found, err := sourceOf(slices.DeleteFunc(all, func(t timeline) bool { return !c.selects(t) }), wanted, present)
		if copied && found.rivals != "" {
			return found, errWhichCluster
		}
		timelines, at := found.timelines, found.at
		newer := slices.IndexFunc(timelines, func(t timeline) bool { return t.Own && !t.Ended && t.latest() > at && !t.holds(at) })
		if err != nil || wanted != 0 || newer < 0 || time.Since(began) > catchUp {
			return found, err
		}
		notice.Do(func() {
			fmt.Fprintf(os.Stderr, "Waiting until the other tables can be restored to a time that %s can.\n", harmless(timelines[newer].TableName))
		})
		if err := sleep(ctx, progressEvery); err != nil {
			return restoreSource{}, err
		}
	}
}

// noteUnprotected names the tables that the operator may expect to be among those that are restored.
func (c *RestoreAll) noteUnprotected(plan *restorePlan, present []string, timelines []timeline) {
	known := map[string]bool{}
	for _, t := range timelines {
		known[t.TableName], known[t.TableName+c.Suffix] = true, true
	}
	if names := slices.DeleteFunc(slices.Clone(present), func(name string) bool { return known[name] || !c.wants(name) }); len(names) > 0 {
		plan.answer["WithoutRecovery"] = names
		fmt.Fprintf(os.Stderr, "These are left out, since the store has no history of them: %s.\n", someOf(names))
	}
}

func (c *RestoreAll) selects(t timeline) bool {
	for key, value := range c.Tag {
		if has, ok := t.Tags[key]; !ok || has != value {
			return false
		}
	}
	return c.wants(t.TableName) && strings.EqualFold(cmp.Or(c.FromCluster, t.Cluster), t.Cluster)
}

func newestOf(timelines []timeline) (newest second) {
	for _, t := range timelines {
		newest = max(newest, t.latest())
	}
	return newest
}

// sourceOf takes zero for the latest time, and the names of this cluster's tables.
func sourceOf(all []timeline, at second, present []string) (found restoreSource, err error) {
	found.at, found.rivals = at, describeRivals(all)
	if found.timelines, err = ofOneCluster(all, at, present); err != nil {
		return found, err
	}
	switch newest := newestOf(found.timelines); {
	case len(found.timelines) == 0:
		err = errors.New(`the store has no history of any such table. Point-in-time recovery must have been on for some seconds, with the same --backups. "heatsink backups --clusters" lists what there is`)
	case newest == 0:
		err = errors.New("no time can be restored yet, since no table's first copy has been completed")
	case at == 0:
		found.at, err = latestOfAll(found.timelines)
	case !slices.ContainsFunc(found.timelines, func(t timeline) bool { return t.holds(at) }):
		err = fmt.Errorf(`no table can be restored to %v. The latest that any can is %v, and "heatsink backups TABLE" lists each one's times`, at, newest)
	}
	return found, err
}

// latestOfAll returns the latest second that every table has reached which is still being shipped. If none is, it goes by the last table of each name,
// provided that those are this cluster's, and were shipped until they were deleted. Otherwise a name may have gone on without a history,
// and a backup may be far newer.
func latestOfAll(timelines []timeline) (second, error) {
	last := map[string]timeline{}
	for _, t := range timelines {
		if t.latest() > 0 && t.latest() >= last[t.TableName].latest() {
			last[t.TableName] = t
		}
	}
	deciding := slices.Collect(maps.Values(last))
	if slices.ContainsFunc(deciding, func(t timeline) bool { return !t.Ended }) {
		deciding = slices.DeleteFunc(deciding, func(t timeline) bool { return t.Ended })
	}
	if i := slices.IndexFunc(deciding, func(t timeline) bool { return t.TurnedOff || t.Ended && t.GoneAfter-t.latest() > latestSpreadS }); i >= 0 {
		return 0, fmt.Errorf("no table still has recovery, and %s outlived its history, as when recovery is turned off. Restore a backup set if one is newer, or else give --at %v",
			harmless(deciding[i].TableName), deciding[i].latest())
	}
	if t := deciding[0]; t.Ended && !t.Own {
		return 0, fmt.Errorf("every such table of cluster %s that had recovery was deleted, and others may have taken their names. Restore a backup set if one is newer, or else give --at %v",
			t.Cluster, newestOf(deciding))
	}
	slowest := slices.MinFunc(deciding, func(a, b timeline) int { return cmp.Compare(a.latest(), b.latest()) })
	if newest := newestOf(deciding); newest-slowest.latest() > latestSpreadS {
		return 0, fmt.Errorf("%s can be restored only up to %v, and others up to %v. Give --at one of those times, or choose tables with --tables",
			harmless(slowest.TableName), slowest.latest(), newest)
	}
	return slowest.latest(), nil
}

// planSecond takes the timelines of one cluster. It names the tables that it leaves out, since they had yet to be made or had been deleted.
func planSecond(timelines []timeline, at second, suffix string) *restorePlan {
	chosen, missing, ended, later := map[string]timeline{}, map[string]error{}, map[string]bool{}, map[string]bool{}
	for _, t := range timelines {
		switch {
		case t.holds(at):
			chosen[t.TableName] = t // of two, control too takes the later
		case !t.madeBy(at):
			later[t.TableName] = true
		case t.latest() == 0 && t.Ended && (t.TurnedOff || at <= t.GoneAfter):
			missing[t.TableName] = errors.New("its recovery may have been on then, but ended with no time that can be restored. Leave it out with --tables")
		case t.TurnedOff && t.latest() < at:
			missing[t.TableName] = fmt.Errorf("its recovery was turned off before %v. Leave it out with --tables, or restore it to an earlier time", at)
		case t.Ended && t.latest() < at && at <= t.GoneAfter:
			missing[t.TableName] = fmt.Errorf("it may have been deleted only after %v, but its history ends sooner. Leave it out with --tables, or restore it to an earlier time", at)
		case t.Ended && t.latest() < at:
			ended[t.TableName] = true
		default:
			missing[t.TableName] = fmt.Errorf(`it can't be restored to %v. "heatsink backups %s" lists the times to which it can`, at, t.TableName)
		}
	}
	plan := &restorePlan{source: "to " + at.String(), again: "The same command", answer: object{"RestoreDateTime": at}, missing: missing}
	for _, name := range slices.Sorted(maps.Keys(chosen)) {
		delete(missing, name)
		delete(ended, name)
		delete(later, name)
		t := chosen[name]
		plan.tables = append(plan.tables, tableRestore{
			name: name + suffix, call: "RestoreTableToTimeWithSettings",
			in:     object{"SourceTableName": name, "SourceCluster": t.Cluster, "RestoreDateTime": at, "TargetTableName": name + suffix},
			madeIt: func(r restoreSummary) bool { return r.SourceTableID == t.TableID && second(r.RestoreDateTime) == at },
		})
	}
	if names := slices.Sorted(maps.Keys(ended)); len(names) > 0 {
		plan.answer["LeftOut"] = names
		fmt.Fprintf(os.Stderr, "These are left out, since they had been deleted: %s.\n", someOf(names))
	}
	if names := slices.Sorted(maps.Keys(later)); len(names) > 0 {
		plan.answer["CreatedLater"] = names
		fmt.Fprintf(os.Stderr, "These are left out, since they were created later, unless control's clock was fast: %s.\n", someOf(names))
	}
	return plan
}

// checkNamesAreFree keeps a second run with "latest" from finishing the first's work at a later second, which would split transactions.
func (c *RestoreAll) checkNamesAreFree(ctx context.Context, plan *restorePlan, present []string) error {
	for _, table := range plan.tables {
		if _, taken := slices.BinarySearch(present, table.name); taken {
			return c.explainTaken(ctx, table.name)
		}
	}
	return nil
}

// tableNames returns them in order.
func (c *RestoreAll) tableNames(ctx context.Context) (names []string, _ error) {
	for in := (object{}); ; {
		var page struct {
			TableNames             []string
			LastEvaluatedTableName string
		}
		if err := c.client.Insist(ctx, client.Dynamo+"ListTables", in, &page); err != nil {
			return nil, c.advise(err)
		}
		names = append(names, page.TableNames...)
		if in["ExclusiveStartTableName"] = page.LastEvaluatedTableName; page.LastEvaluatedTableName == "" {
			return names, nil
		}
	}
}

func (c *RestoreAll) explainTaken(ctx context.Context, name string) error {
	var found struct{ Table restoredTable }
	advice := "Give --suffix, or choose other tables"
	if c.call(ctx, client.Dynamo+"DescribeTable", object{"TableName": name}, &found) == nil && found.Table.RestoreSummary.SourceTableID != "" {
		advice += fmt.Sprintf(". To go on with the command that restored it, give --at %v", second(found.Table.RestoreSummary.RestoreDateTime))
	}
	return fmt.Errorf("nothing has been restored, since the table %s exists. %s", harmless(name), advice)
}
