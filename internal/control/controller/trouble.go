package controller

import (
	"time"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// statusTop is how many of the worst tables, of the busiest and of the hottest keys ClusterStatus lists.
const statusTop = 20

// ReportMember takes the report of a router or a control process, and says whether that is to stand aside.
func (s *Controller) ReportMember(now time.Duration, report *wire.MemberReport) (standAside bool) {
	for _, address := range report.OutOfReach {
		s.nodes.placement.SetOutOfReach(address, now)
	}
	for _, address := range report.BadLinks {
		s.nodes.placement.SetBadLink(address, now)
	}
	if report.Cluster != 0 && report.Cluster != s.Escrow.record.Origin { // another cluster's level must not become this one's
		report.Member.Levels = &wire.Levels{Newest: report.Member.Levels.GetNewest()}
	}
	// If any of those reports was heard, only answers were lost, and its counts are in the history already.
	if report.Unanswered != nil && !s.processes.heardWithin(now, report.Member.Address, time.Duration(report.UnansweredMs)*time.Millisecond) {
		s.history.add(report.Unanswered)
	}
	standAside = s.processes.heard(now, report, s.nodes)
	s.history.add(report.Traffic)
	for _, part := range report.Traffic.GetTables() {
		if t := s.tables.byName[part.Table]; t != nil {
			for i, n := range traffic.OutcomesOf(part.Outcomes) {
				t.answered[i] += n
			}
		}
	}
	return standAside
}

// DescribeHistory returns what is remembered of a stretch of time.
func (s *Controller) DescribeHistory(request *wire.HistoryRequest) *wire.History {
	return s.history.describe(request)
}

// AddHealth says of each table in a list how it fares just now, with its global indexes.
func (s *Controller) AddHealth(now time.Duration, list *wire.TableList) {
	rates, healthOf := s.processes.rates(now), s.health.at(now)
	for _, shown := range list.Tables {
		h, _ := healthOf(s.tables.byID[shown.Id])
		part := rates.Table(shown.Name)
		for hidden := range s.tables.hiddenOf(shown) {
			index, _ := healthOf(hidden)
			h.down, h.unhealthy = h.down+index.down, h.unhealthy+index.unhealthy
			for i, n := range rates.Table(hidden.Table.Name).Outcomes {
				part.Outcomes[i] += n
			}
		}
		part.Leaderless = max(part.Leaderless, h.down)
		shown.Traffic, shown.UnhealthyPartitions = part.Message(), h.unhealthy
	}
}

// NotableTables returns the n worst tables of this minute and the last, and the n busiest, with what
// they have been answered since this controller began, and their leaderless partitions now.
func (s *Controller) NotableTables(now time.Duration, n int) (tables []traffic.Table) {
	var lately traffic.Sum
	lately.Add(s.history.before, 1)
	lately.Add(s.history.sum.Top(n), 1)
	healthOf := s.health.at(now)
	for _, part := range lately.Top(n).Tables {
		if t := s.tables.byName[part.Table]; t != nil {
			h, _ := healthOf(t)
			tables = append(tables, traffic.Table{Name: part.Table, Outcomes: t.answered, Leaderless: h.down})
		}
	}
	return tables
}

// recordOutages looks at every table, but only while a node is down.
func (s *Controller) recordOutages(now time.Duration) {
	if now < s.nextCensus || !s.nodes.anyDown(now) {
		return
	}
	s.nextCensus = now + saveEvery
	healthOf := s.health.at(now)
	for _, t := range s.tables.byID {
		if h, _ := healthOf(t); h.down > 0 {
			s.history.leaderless(t.Table.Name, h.down)
		}
	}
}
