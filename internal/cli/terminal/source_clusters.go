package terminal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"heatsink/internal/cli/client"
)

// Clusters may share a store, and a drill's tables look just like production's. So the cluster is settled first, and the time plays
// no part in choosing among others: the one that was lost is the one that lacks the latest seconds. See journal/which-cluster.md.

// A clusterPast sums up what one cluster has shipped.
type clusterPast struct {
	Cluster string
	Own     bool
	Tables  int
	Latest  second   `json:",omitempty"`
	Needs   []string // the earlier IDs whose files it uses
}

func clusterName(id string, own bool) string {
	if own {
		return id + " (this one)"
	}
	return id
}

func (s second) orNever() string {
	if s == 0 {
		return "no time"
	}
	return s.String()
}

func (c *Backups) listClusters(ctx context.Context) error {
	if c.Table != "" {
		return errors.New("give either a table or --clusters")
	}
	var list timelinePage
	if err := c.call(ctx, client.Operator+"ListTimelines", object{}, &list); err != nil {
		return err
	} else if len(list.Clusters) == 0 && len(list.Timelines) > 0 {
		return errors.New(`the clusters can't all be listed, so delete no files. Either the elected control process has lost the store's mount, ` +
			`or some cluster's manifests are all damaged, or control or a router is of release 0.5. "heatsink backups TABLE" shows the IDs that are known`)
	}
	return c.show(object{"Clusters": list.Clusters}, func(p *page) {
		p.line("CLUSTER\tTABLES\tRESTORABLE TO\tALSO NEEDS THE FILES OF")
		for _, c := range list.Clusters {
			p.row(clusterName(c.Cluster, c.Own), c.Tables, c.Latest.orNever(), strings.Join(c.Needs, " "))
		}
	})
}

// byCluster leaves out the clusters whose tables have all ended with nothing to restore.
func byCluster(all []timeline) map[string][]timeline {
	clusters := map[string][]timeline{}
	for _, t := range all {
		clusters[t.Cluster] = append(clusters[t.Cluster], t)
	}
	maps.DeleteFunc(clusters, func(_ string, timelines []timeline) bool { return !slices.ContainsFunc(timelines, timeline.hasPast) })
	return clusters
}

func (t timeline) hasPast() bool { return !t.Ended || t.latest() > 0 }

// describeRivals returns a line for each cluster, or nothing if there are not several.
func describeRivals(all []timeline) (lines string) {
	clusters := byCluster(all)
	if len(clusters) < 2 {
		return ""
	}
	for _, id := range slices.Sorted(maps.Keys(clusters)) {
		var names []string
		for _, t := range clusters[id] {
			names = append(names, t.TableName)
		}
		names = slices.Compact(names)
		lines += fmt.Sprintf("\n  %s: %s, up to %s: %s", clusterName(id, clusters[id][0].Own), english.Plural(len(names), "table", ""), newestOf(clusters[id]).orNever(), someOf(names))
	}
	return lines
}

var errWhichCluster = errors.New("nothing has been restored, since several clusters could be meant")

// ofOneCluster keeps the timelines of the cluster that is meant. That is this one if it had such a table at the time, and otherwise
// the only other one. A time of zero is the latest. Present has the names of this cluster's tables, in order.
func ofOneCluster(all []timeline, at second, present []string) ([]timeline, error) {
	own := slices.DeleteFunc(slices.Clone(all), func(t timeline) bool { return !t.Own })
	others := byCluster(slices.DeleteFunc(slices.Clone(all), func(t timeline) bool { return t.Own }))
	lacked := func(t timeline) bool {
		_, has := slices.BinarySearch(present, t.TableName)
		return !t.Own && t.hasPast() && !has
	}
	switch {
	case len(others) == 0, slices.ContainsFunc(own, func(t timeline) bool { return at == 0 && !t.Ended || t.madeBy(at) }):
		return own, nil
	case at == 0 && newestOf(own) > 0: // it may have lost its tables, or be a new cluster that has had a test
		if !slices.ContainsFunc(all, lacked) {
			return own, nil
		}
	case len(others) == 1:
		return slices.Collect(maps.Values(others))[0], nil
	}
	return nil, errWhichCluster
}

// hasCopiesOfOthers reports whether one of the chosen tables may be this very command's copy of another cluster's. That this cluster
// has it is then no sign that this cluster is meant: the command may have been interrupted.
func hasCopiesOfOthers(all []timeline, suffix string, chosen func(timeline) bool) bool {
	own, theirs := map[string]bool{}, map[string]bool{}
	for _, t := range all {
		if t.Own {
			own[t.TableName] = own[t.TableName] || !t.Ended
		} else {
			theirs[t.TableName] = true
		}
	}
	return slices.ContainsFunc(all, func(t timeline) bool {
		source, isCopy := strings.CutSuffix(t.TableName, suffix)
		return t.Own && !t.Ended && isCopy && theirs[source] && !own[source] && chosen(t)
	})
}

// checkDescent fails if this cluster has a table by the name of one of another's, and didn't restore it from that, or has deleted one. Its own may then be meant.
func (c *RestoreAll) checkDescent(ctx context.Context, theirs []timeline, present []string) error {
	ids := map[string][]string{}
	for _, t := range theirs {
		if t.DeletedHere {
			return fmt.Errorf("nothing has been restored, since this cluster has deleted a table %s, and has no history of it at that time. "+
				"If you mean the one of cluster %s, give that to --from-cluster", harmless(t.TableName), t.Cluster)
		}
		ids[t.TableName] = append(ids[t.TableName], t.TableID)
	}
	if c.Suffix == "" { // a name that is taken is left alone anyway
		return nil
	}
	for _, name := range present {
		if ids[name] == nil {
			continue
		}
		if source, err := c.sourceTableID(ctx, name); err != nil {
			return c.advise(err)
		} else if !slices.Contains(ids[name], source) {
			return fmt.Errorf("nothing has been restored, since this cluster's table %s has no history of that time. If you mean the one of cluster %s, give that to --from-cluster",
				harmless(name), theirs[0].Cluster)
		}
	}
	return nil
}

// sourceTableID returns that of the table from which one was restored, if that is known.
func (c *RestoreAll) sourceTableID(ctx context.Context, name string) (string, error) {
	var found struct {
		Table             restoredTable
		BackupDescription struct {
			SourceTableDetails struct {
				TableID string `json:"TableId"`
			}
		}
	}
	err := c.client.Insist(ctx, client.Dynamo+"DescribeTable", object{"TableName": name}, &found)
	restore := found.Table.RestoreSummary
	if err != nil || restore.SourceBackupArn == "" {
		return restore.SourceTableID, err
	}
	if err := c.client.Insist(ctx, client.Dynamo+"DescribeBackup", object{"BackupArn": restore.SourceBackupArn}, &found); !client.IsType(err, "BackupNotFoundException") {
		return found.BackupDescription.SourceTableDetails.TableID, err
	}
	return "", nil
}
