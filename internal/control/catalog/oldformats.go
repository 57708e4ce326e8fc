package catalog

import (
	"context"
	"log/slog"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// upgradesWithProof reports whether all logs are release 0.2's, and a majority have proof. Those hold every acknowledged change.
// 0.2 didn't number its foundings, so a log without proof may have a higher term, and yet be of a cluster that the others did without.
func (v view) upgradesWithProof() bool {
	proven := 0
	for _, s := range v {
		if foundingOf(s.GetLastTerm()) > 0 {
			return false
		} else if s.GetProven() {
			proven++
		}
	}
	return proven > len(v)/2
}

// clearAlarms lifts the ban on writes that a catalog stores if it ever reached the quota of release 0.2.
func (e *etcd) clearAlarms(ctx context.Context) error {
	for _, alarm := range e.Server.Alarms() {
		slog.Warn("catalog: clearing an alarm that stops all writes", "alarm", alarm.Alarm)
		lift := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, Alarm: alarm.Alarm, MemberID: alarm.MemberID}
		if _, err := e.Server.Alarm(ctx, lift); err != nil {
			return err
		}
	}
	return nil
}
