package terminal

import (
	"context"
	"slices"
	"strings"
	"time"

	"heatsink/internal/cli/client"
)

// A second is a time to which tables can be restored, since 1970.
type second int64

// String gives the form that --at takes.
func (s second) String() string { return time.Unix(int64(s), 0).UTC().Format(time.RFC3339) }

type window struct{ First, Last second }

// A timeline is all that the store can restore of one table. Several may have had one name.
type timeline struct {
	TableName        string
	TableID          string `json:"TableId"`
	CreationDateTime float64
	Tags             map[string]string `json:",omitempty"`
	Windows          []window
	Ended            bool   // the table was deleted, or its recovery was turned off
	TurnedOff        bool   // the latter
	GoneAfter        second `json:",omitempty"` // the last in which a deleted table may have existed
	Listed           second `json:",omitempty"` // when the store first knew of it, by the nodes' clocks
	Cluster          string
	Own              bool // that is the cluster which was asked
	DeletedHere      bool `json:",omitempty"` // it is another, and the one that was asked has deleted a table of this name
}

func (t timeline) holds(at second) bool {
	return slices.ContainsFunc(t.Windows, func(w window) bool { return w.First <= at && at <= w.Last })
}

// madeBy reports whether any clock says that the table had been made by then. Its creation's date is control's, which may have been fast.
func (t timeline) madeBy(at second) bool {
	return t.CreationDateTime <= float64(at) || t.Listed != 0 && t.Listed < at || len(t.Windows) > 0 && t.Windows[0].First <= at
}

// latest returns zero if nothing can be restored yet.
func (t timeline) latest() second {
	if len(t.Windows) == 0 {
		return 0
	}
	return t.Windows[len(t.Windows)-1].Last
}

type timelinePage struct {
	Timelines []timeline
	Clusters  []clusterPast
	More      bool
}

func (a *Access) timelinesOf(ctx context.Context, table string) (page timelinePage, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := a.client.Call(ctx, client.Operator+"DescribeTimelines", object{"TableName": table}, &page)
	if client.IsType(err, "UnknownOperationException") { // the router is of release 0.4, so nothing has been shipped
		return page, nil
	}
	return page, a.advise(err)
}

// allTimelines returns them in the order of their names. If it is given a cluster, it may leave out the others'.
func (a *Access) allTimelines(ctx context.Context, cluster string) (all []timeline, _ error) {
	for after := ""; ; after = all[len(all)-1].TableName {
		var page timelinePage
		err := a.client.Insist(ctx, client.Operator+"ListTimelines", object{"After": after, "SourceCluster": cluster}, &page)
		if client.IsType(err, "ValidationException") && strings.Contains(err.Error(), "does not support the parameter SourceCluster") { // the router is of release 0.5
			err = a.client.Insist(ctx, client.Operator+"ListTimelines", object{"After": after}, &page)
		}
		if all = append(all, page.Timelines...); err != nil || !page.More {
			return all, a.advise(err)
		}
	}
}

func showTimelines(p *page, timelines []timeline) {
	if len(timelines) == 0 {
		return
	}
	p.line("\nRESTORABLE FROM\tTO\tCLUSTER\tTABLE ID\tRECOVERY")
	for _, t := range timelines {
		cluster, state := clusterName(t.Cluster, t.Own), "on"
		if t.Ended {
			state = "turned off, or the table was deleted"
		}
		for _, w := range t.Windows {
			p.row(w.First.String(), w.Last.String(), cluster, t.TableID, state)
		}
		if len(t.Windows) == 0 {
			p.row("no time", "", cluster, t.TableID, state)
		}
	}
}
