package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// maxObstacles bounds those that an error quotes.
const maxObstacles = 5

// Levels holds the cluster's level (package level), and raises it in three ways.
//
//   - An operator finishes an upgrade, once every member is up and supports the level.
//   - A cluster that has no level, since it is new or was stopped below level.Oldest, takes the newest that the members which are up all support.
//     It waits until the catalog has caught up, since emptied machines have no level either.
//   - A catalog that has gone back to an old copy, or was lost, takes the level with which members' folders are marked.
type Levels struct {
	current level.Level

	nodes     *nodeSet
	processes *processSet
	history   *history
	out       *outbox
	caughtUp  func() bool
}

// Require returns an error that is fit for a user, unless the feature may be used.
func (ls *Levels) Require(now time.Duration, feature level.Level) error {
	if ls.current < feature {
		ls.review(now)
	}
	switch {
	case ls.current >= feature:
		return nil
	case ls.current == 0:
		return status.Error(codes.Unavailable, "control has yet to hear from the nodes")
	}
	return invalid("%s", level.Lacking(feature, ls.current))
}

func (ls *Levels) allows(feature level.Level) bool { return ls.current >= feature }

// Finish raises the level, unless some member stands in the way.
func (ls *Levels) Finish(now time.Duration, to level.Level) error {
	if to <= ls.current {
		return nil
	}
	var obstacles []string
	for _, m := range ls.members(now, to) {
		if m.Obstacle != "" {
			obstacles = append(obstacles, fmt.Sprintf("%s %s %s", m.Role, m.Address, m.Obstacle))
		}
	}
	if more := len(obstacles) - maxObstacles; more > 0 {
		obstacles = append(obstacles[:maxObstacles], fmt.Sprintf("and %d more", more))
	}
	if len(obstacles) == 0 && to > level.Newest { // this process has yet to report to itself
		obstacles = []string{"the elected control process doesn't support it"}
	}
	if len(obstacles) > 0 {
		return status.Errorf(codes.FailedPrecondition, "the cluster can't go to level %d yet: %s", to, strings.Join(obstacles, "; "))
	}
	ls.raise(to)
	return nil
}

// Describe says who runs what, and who stands in the way of the newest level that any member supports.
func (ls *Levels) Describe(now time.Duration) *wire.UpgradeStatus {
	newest := level.Newest
	for _, m := range ls.members(now, 0) {
		if m.Up {
			newest = max(newest, level.Level(m.Levels.Newest))
		}
	}
	return &wire.UpgradeStatus{Level: uint32(ls.current), Newest: uint32(newest), Members: ls.members(now, newest)}
}

// members lists every process, with what keeps it from a level. One that is down may be about to start on the
// older build, whatever it last reported. So it is waited for, unless it is a node whose data the cluster can do without.
func (ls *Levels) members(now time.Duration, to level.Level) (members []*wire.UpgradeStatus_Member) {
	add := func(m *wire.UpgradeStatus_Member, ifDown string) {
		switch m.Up = m.Up && m.Levels != nil; {
		case to <= ls.current:
		case !m.Up:
			m.Obstacle = ifDown
		case level.Level(m.Levels.Newest) < to:
			m.Obstacle = fmt.Sprintf("supports levels up to %d: upgrade it", m.Levels.Newest)
		}
		members = append(members, m)
	}
	for address, n := range ls.nodes.byAddress {
		ifDown := `is down: start it, or wait until its replicas have been rebuilt elsewhere`
		if ls.nodes.isLost(n) || ls.nodes.warm(now) && ls.nodes.placement.Usage(address).Replicas == 0 {
			ifDown = ""
		}
		add(&wire.UpgradeStatus_Member{Role: "node", Address: address, Zone: n.record.Zone, Version: n.version, Levels: n.levels, Up: n.up(now)}, ifDown)
	}
	for address, p := range ls.processes.byAddress {
		role, ifDown := "control", "is down: start it"
		if p.Role == wire.Process_ROUTER {
			role, ifDown = "router", `is down: start it, or remove it with "heatsink remove"`
		}
		add(&wire.UpgradeStatus_Member{Role: role, Address: address, Version: p.Version, Levels: p.Levels, Up: p.up(now)}, ifDown)
	}
	slices.SortFunc(members, func(a, b *wire.UpgradeStatus_Member) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Address, b.Address))
	})
	return members
}

// review makes the two raises that need no operator. One false report must not end an upgrade early, and stop the members that
// it has yet to reach. So a level that some member doesn't support is taken only from most of the nodes.
func (ls *Levels) review(now time.Duration) {
	if !ls.nodes.warm(now) {
		return
	}
	marked, supported := level.Level(0), level.Newest
	var ofNodes []level.Level
	for _, m := range ls.members(now, 0) {
		if !m.Up {
			continue
		}
		marked, supported = max(marked, level.Level(m.Levels.Current)), min(supported, level.Level(m.Levels.Newest))
		if m.Role == "node" {
			ofNodes = append(ofNodes, level.Level(m.Levels.Current))
		}
	}
	slices.Sort(ofNodes)
	switch majority := len(ls.nodes.byAddress)/2 + 1; {
	case len(ofNodes) >= majority && ls.current < ofNodes[len(ofNodes)-majority]:
		ls.raise(ofNodes[len(ofNodes)-majority])
	case ls.current < marked && marked <= supported:
		ls.raise(marked)
	case ls.current == 0 && marked == 0 && len(ofNodes) > 0 && ls.caughtUp():
		ls.raise(supported)
	}
}

// raise records no level that this build doesn't support. The process stops on seeing that in the Output.
func (ls *Levels) raise(to level.Level) {
	was := ls.current
	if ls.current = to; to > level.Newest {
		return
	}
	if was > 0 {
		ls.history.note(wire.Event_MEMBER, "", "the cluster has been upgraded from level %d to %d", was, to)
	}
	ls.out.put(levelKey, &wire.ClusterLevel{Level: uint32(to)})
}

func (ls *Levels) load(value []byte) error {
	record := new(wire.ClusterLevel)
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	ls.current = max(ls.current, level.OfStored(level.Level(record.Level)))
	return level.Supported(ls.current)
}
