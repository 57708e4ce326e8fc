package inspect

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// An Announcement sums up the event that a table has been prepared for.
type Announcement struct {
	TableName   string
	From, Until float64 // seconds since 1970
	// Of the listed keys: how many there are, the partitions that hold them, and the nodes that lead those.
	Keys, Partitions, Nodes uint32
	Spreading               bool
	Summary                 string // all but the times, in words
}

// Preparation is the answer to DescribePreparation. Both fields are null for a table that isn't prepared.
// Of the listed keys only hashes are stored, so they can't be shown.
type Preparation struct {
	Announcement *Announcement
	KeyPrefixes  []string
}

func (c calls) describePreparation(ctx context.Context, scope dynamo.Scope, _ *request.OnTable) (any, error) {
	table, err := c.Control().DescribeTable(ctx, &wire.TableName{Name: scope.Table})
	if table.GetPreparation() == nil {
		return Preparation{}, err
	}
	return Preparation{new(showAnnouncement(table.Preparation.SumUp(table.Name, table.Spread))), request.Prefixes(table)}, nil
}

func showAnnouncement(a *wire.Announcement) Announcement {
	spread := a.GetSpread()
	var named []string
	if a.Prefixes > 0 {
		named = append(named, english.Plural(int(a.Prefixes), "prefix", "prefixes"))
	}
	if a.Keys > 0 {
		named = append(named, fmt.Sprintf("%s in %s, led by %s",
			english.Plural(int(a.Keys), "listed key", ""), english.Plural(int(spread.GetPartitions()), "partition", ""), english.Plural(int(spread.GetNodes()), "node", "")))
	}
	summary := strings.Join(named, ", and ")
	if spread.GetUnderWay() {
		summary += " (still being spread)"
	} else if spread.GetObstacle() != "" {
		summary += " (no more splits: " + spread.Obstacle + ")"
	}
	return Announcement{
		TableName: a.Table, From: float64(a.FromMs) / 1000, Until: float64(a.UntilMs) / 1000, Summary: summary,
		Keys: a.Keys, Partitions: spread.GetPartitions(), Nodes: spread.GetNodes(), Spreading: spread.GetUnderWay(),
	}
}
