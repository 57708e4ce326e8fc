package terminal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// newsDelay is ample time for a leader to miss a replica, and for control to hear of it.
// Without that wait, a script that wipes one node after another could pass the check and lose two.
const newsDelay = 3 * time.Second

// describeCluster gives a control process that has just been elected the time to hear from the members.
func (a *Access) describeCluster(ctx context.Context) (inspect.Cluster, error) {
	for began := time.Now(); ; {
		var s inspect.Cluster
		if err := a.call(ctx, inspect.DescribeCluster, object{}, &s); err != nil || !s.JustElected {
			return s, err
		} else if time.Since(began) > longPatience {
			return s, errors.New("control keeps being elected anew, and hasn't heard from all members")
		}
		if err := sleep(ctx, askAgainAfter); err != nil {
			return s, err
		}
	}
}

// Status shows the cluster.
type Status struct {
	Check  bool `help:"Fail unless control can account for every table and node, every partition, control process and router is healthy, no item is disputed, no comparison of replicas is owed, no backup or restore is held up, and no partition depends on one zone of three or more, now and 3 s later, as before the next step of a rolling restart."`
	Access `embed:""`
}

// Run runs the command.
func (c *Status) Run(ctx context.Context) error {
	s, err := c.describeOrProbe(ctx)
	if err == nil && c.Check && len(faults(s)) == 0 {
		if err = sleep(ctx, newsDelay); err == nil {
			s, err = c.describeCluster(ctx)
		}
	}
	if err != nil {
		return err
	}
	err = c.show(s, func(p *page) {
		showSummary(p, s)
		showTraffic(p, s.Traffic, "/S")
		showMembers(p, s)
	})
	if faults := faults(s); err == nil && c.Check && len(faults) > 0 {
		return errors.New(strings.Join(faults, "; "))
	}
	return err
}

// faults returns what fails the check. Refusals don't: a healthy cluster refuses what is over a limit.
func faults(s inspect.Cluster) (faults []string) {
	if s.InDoubt {
		faults = append(faults, "control can't account for every table and node")
	}
	if s.UnhealthyPartitions > 0 {
		faults = append(faults, fmt.Sprintf("%d partitions are unhealthy", s.UnhealthyPartitions))
	}
	if s.PartitionsInOneZone > 0 {
		faults = append(faults, fmt.Sprintf("%d partitions have a majority of their replicas in one zone", s.PartitionsInOneZone))
	}
	if s.DisputedPartitions > 0 {
		faults = append(faults, fmt.Sprintf("%d partitions have items whose replicas differed", s.DisputedPartitions))
	}
	if s.UncomparedPartitions > 0 {
		faults = append(faults, fmt.Sprintf("%d partitions have yet to compare their replicas", s.UncomparedPartitions))
	}
	if s.ClockDisputedMs != 0 {
		faults = append(faults, "most nodes' clocks differ from the one that dates writes")
	}
	if n := len(s.BackupsHeldUp); n > 0 {
		faults = append(faults, fmt.Sprintf("%d backups or restores are held up", n))
	}
	for _, p := range s.Processes {
		if p.State != "up" {
			faults = append(faults, fmt.Sprintf("%s %s is %s", p.Role, p.Address, p.State))
		}
	}
	return faults
}

func showSummary(p *page, s inspect.Cluster) {
	health := "every partition, control process and router is healthy"
	if faults := faults(s); len(faults) > 0 {
		health = strings.Join(faults, "; ")
	} else if s.UnavailableTables > 0 {
		health = "requests are failing, though control knows of no fault yet"
	}
	p.line("Health:      %s", health)
	p.line("Control:     %s is elected, of %s", s.Elected, strings.Join(s.Controls, ", "))
	p.line("Tables:      %d, of which %d unavailable and %d with requests refused", s.Tables, s.UnavailableTables, s.RefusedTables)
	if s.Indexes > 0 {
		p.line("Indexes:     %d; \"heatsink tables\" lists them", s.Indexes)
	}
	for _, lag := range s.Lagging {
		p.line("Behind:      %s is %s", wire.HiddenName(lag.TableName, lag.IndexName), lag.Summary)
	}
	for _, stream := range s.Streams {
		p.line("Stream:      %s", describeStream(stream))
	}
	p.line("Requests:    %.0f served, %.0f refused and %.0f unavailable a second", s.Traffic.Served, s.Traffic.Refused, s.Traffic.Unavailable)
	p.line("Partitions:  %d, of which %d unhealthy and %d leaderless; %d replicas moving", s.Partitions, s.UnhealthyPartitions, s.LeaderlessPartitions, s.Moves)
	if r := s.Repairs; r.Partitions > 0 {
		p.line("Repairs:     %d partitions have two replicas, with %s to copy; %s", r.Partitions, text(size(r.Bytes)), r.Summary)
	}
	if cells := cellsOf(s.Nodes); len(cells) > 1 {
		p.line("Cells:       %d; %d partitions have yet to be moved into theirs", len(cells), s.PartitionsAstray)
	}
	if s.Zones < 3 {
		p.line("Zones:       %d, too few to lose one: restart or replace one node at a time", s.Zones)
	}
	if !s.CanCreateTables {
		p.line("Tables can't be created just now: too few nodes are up and have room.")
	}
	if s.ClockDisputedMs != 0 {
		p.line("Clock:       writes have been dated %+.1f s from most nodes' clocks; correct those, or if they are right, run \"heatsink trust-clocks\"", float64(s.ClockDisputedMs)/1000)
	}
	if s.ExpiryLateSeconds > 0 {
		p.line("Expiry:      %d s late, since the clocks may be ahead; if they are right, run \"heatsink trust-clocks\"", s.ExpiryLateSeconds)
	}
	if len(s.DisputedTables) > 0 {
		p.line("Disputed:    items of %s are refused until you choose a copy: see \"heatsink disputes --help\"", strings.Join(s.DisputedTables, ", "))
	}
	for _, what := range s.Waiting {
		p.line("Waiting:     %s", what)
	}
	for _, n := range s.Nodes {
		if len(n.CutFrom) > 0 {
			p.line("Cut links:   from %s to %s", n.Address, strings.Join(n.CutFrom, ", "))
		}
	}
	for _, event := range s.Announcements {
		p.line("Prepared:    %s, %s", event.TableName, describeEvent(event))
	}
	for _, what := range s.BackupsHeldUp {
		p.line("Held up:     %s", what)
	}
	for _, process := range s.Processes {
		if process.State == "waiting" {
			p.line("Waiting:     %s: %s", process.Address, process.Waiting)
		}
	}
}

func describeStream(s inspect.Stream) string {
	reads := "is not being read"
	if s.BehindSeconds != nil {
		reads = fmt.Sprintf("its reads are %v behind", time.Duration(*s.BehindSeconds)*time.Second)
	}
	described := fmt.Sprintf("%s keeps %s of records for %g h, and %s", s.TableName, text(size(s.Bytes)), s.KeepHours, reads)
	if s.CrowdedNodes > 0 {
		described += fmt.Sprintf("; it is filling the disks of %d nodes: lower its tag %s, mend the store of backups if its changes wait for that, or add nodes", s.CrowdedNodes, wire.StreamHoursTag)
	}
	return described
}

// showTraffic lists the tables that hurt, the worst first, and the hottest keys.
func showTraffic(p *page, t inspect.Traffic, unit string) {
	if hurting := slices.DeleteFunc(slices.Clone(t.Tables), func(t inspect.TableTraffic) bool { return !t.Hurting() }); len(hurting) > 0 {
		p.line("\nHURTING TABLE\tLEADERLESS\tUNAVAILABLE%[1]s\tOF WHICH BUSY\tOVER BUDGET%[1]s\tAT A CEILING%[1]s\tHOT KEY%[1]s\tSERVED%[1]s\tNOT SERVED", unit)
		for _, t := range hurting {
			share := ""
			if failed := t.Refused + t.Unavailable; failed > 0 {
				share = fmt.Sprintf("%.0f%%", 100*failed/(failed+t.Served))
			}
			p.row(t.Table, t.LeaderlessPartitions, t.Unavailable, t.Busy, t.TableBudget, t.PartitionCeiling, t.HotKey, t.Served, share)
		}
	}
	if len(t.Keys) > 0 {
		p.line("\nTABLE\tHASH\tASKED%[1]s\tREFUSED%[1]s\tHOT KEY", unit)
	}
	for _, k := range t.Keys {
		p.row(k.Table, k.Hash, k.Requests, k.Refused, k.Name)
	}
}

func showMembers(p *page, s inspect.Cluster) {
	state := func(state string, silent float64) string {
		if state == "down" {
			return fmt.Sprintf("down for %.0f s", silent)
		}
		return state
	}
	p.line("\nPROCESS\tROLE\tSTATE\tVERSION")
	for _, m := range s.Processes {
		p.row(m.Address, m.Role, state(m.State, m.SilentSeconds), m.Version)
	}
	cells, heading := cellsOf(s.Nodes), "\nNODE\tZONE\tSTATE\tREPLICAS\tLEADERS\tDATA\tDISK\tUNITS/S\tVERSION"
	divided := len(cells) > 1
	if divided {
		showCells(p, cells)
		heading += "\tCELL"
	}
	p.line("%s", heading)
	for _, n := range s.Nodes {
		row := []any{n.Address, n.Zone, state(n.State, n.SilentSeconds), n.Replicas, n.Leaders, size(n.Bytes), diskFilled(n), n.Load, n.Version}
		if divided {
			row = append(row, n.Cell)
		}
		p.row(row...)
	}
}

func diskFilled(n inspect.Node) string {
	if n.DiskSize == 0 {
		return "?"
	}
	return fmt.Sprintf("%.0f%%", 100*float64(n.DiskUsed)/float64(n.DiskSize))
}
