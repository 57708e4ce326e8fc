package clients

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/trap"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
)

const fiftyYears = 50 * 365 * 24 * time.Hour

// startWithClocks starts a cluster whose members' wall clocks can be set.
func startWithClocks(t *testing.T) (*torture.Rig, Traps) {
	NeedTraps(t)
	binary := filepath.Join(t.TempDir(), "heatsink")
	Check(t, trap.WithoutVDSO(clustertest.Binary(t), binary))
	rig, traps := StartTrapped(t, cluster.Config{Binary: binary, Ceiling: RoomyCeiling}, Roomy)
	Check(t, rig.Operator.Call(t.Context(), client.Dynamo+"UpdateTimeToLive",
		Fields{"TableName": Table, "TimeToLiveSpecification": Fields{"AttributeName": "a", "Enabled": true}}, nil))
	Check(t, EveryRouterWrites(Patiently(t), rig))
	return rig, traps
}

// One machine holds control, a router and the leader, and its clock jumps.
func TestOneMachinesClockJumps(t *testing.T) {
	t.Parallel()
	rig, traps := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	control, router := ms.Members(cluster.Control)[0], ms.Members(cluster.Router)[0]
	leader, _ := LeaderOf(t, rig)
	jump := func(ahead time.Duration) error {
		for _, m := range []*cluster.Member{control, router, leader} {
			traps[m].SetClock(ahead)
		}
		return errors.Join(awaitSkew(ctx, ahead, router, leader), datesAreRight(ctx, rig))
	}
	rig.Under(t.Context(), Crowd(workload.Keys("player", 200), Size(100.0, 1000), workload.Sessions), func(context.Context) (err error) {
		// The first two once cost requests: an SDK learned the first error, and was rejected for it after the second.
		for _, ahead := range []time.Duration{10 * time.Minute, -10 * time.Minute, fiftyYears, -fiftyYears, 0} {
			err = errors.Join(err, jump(ahead))
		}
		ms.Down(control)
		err = errors.Join(err, jump(-time.Hour), jump(fiftyYears))
		return errors.Join(err, ms.Up(control), ms.AwaitReady(ctx, control), jump(fiftyYears))
	})
	ServedThroughout(t, Verdict(t, rig))
}

func TestAMachineStartsWithAWrongClock(t *testing.T) {
	t.Parallel()
	rig, traps := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	router, node := ms.Members(cluster.Router)[0], ms.Members(cluster.Node)[0]
	machine := []*cluster.Member{ms.Members(cluster.Control)[0], router, node}
	rig.Under(t.Context(), Crowd(workload.Keys("player", 200), Size(100.0, 1000), workload.Sessions), func(context.Context) (err error) {
		for _, ahead := range []time.Duration{-fiftyYears, time.Hour} {
			over := rig.Fault("router-out", router.Address)
			err = errors.Join(err, ms.PowerOff(machine...))
			for _, m := range machine {
				traps[m].SetClock(ahead)
			}
			err = errors.Join(err, ms.Up(machine...), ms.AwaitReady(ctx, machine...))
			over()
			err = errors.Join(err, awaitSkew(ctx, ahead, router, node), rejectsDate(router, rig, ahead), datesAreRight(ctx, rig))
		}
		return err
	})
	Verdict(t, rig)
}

// The cluster's time is then wrong, but the routers' own clocks have not moved.
func TestEveryNodesClockJumps(t *testing.T) {
	t.Parallel()
	rig, traps := startWithClocks(t)
	ms, ctx := rig.Machines, Patiently(t)
	rig.Under(t.Context(), Players(), func(context.Context) (err error) {
		for _, ahead := range []time.Duration{fiftyYears, 0} {
			for _, m := range ms.Members(cluster.Node) {
				traps[m].SetClock(ahead)
			}
			err = errors.Join(err, awaitSkew(ctx, -ahead, ms.Members(cluster.Router)...), EveryRouterWrites(ctx, rig))
		}
		return err
	})
	ServedThroughout(t, Verdict(t, rig))
}

// awaitSkew waits until each member says how wrong its clock is, which also proves that it is.
func awaitSkew(ctx context.Context, ahead time.Duration, members ...*cluster.Member) error {
	return workload.Until(ctx, func() error {
		for _, m := range members {
			if skew, err := m.Metric(ctx, "heatsink_clock_skew_seconds"); err != nil || math.Abs(skew-ahead.Seconds()) > 60 {
				return errors.Join(err, fmt.Errorf("%s says that its clock is %.0f s ahead, not %v", m.Name, skew, ahead))
			}
		}
		return nil
	})
}

// datesAreRight tries, through the first router, all that goes by the date.
func datesAreRight(ctx context.Context, rig *torture.Rig) error {
	now := time.Now()
	expiring := func(key string, at time.Time, id time.Time) *client.Answer {
		uuid := fmt.Sprintf("%08x-%04x-7000-8000-000000000000", id.UnixMilli()>>16, id.UnixMilli()&0xffff)
		return Send(rig.Operator, 0, "PutItem", uuid, Put(key, fmt.Sprintf(`{"N":"%d"}`, at.Unix())))
	}
	exists := func(key string) bool {
		get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, Table, key)
		return string(Send(rig.Operator, 0, "GetItem", "", get).Body()) != "{}"
	}
	err := errors.Join(expiring("lasting", now.Add(5*time.Minute), now).Err(), expiring("passing", now.Add(2*time.Second), now).Err())
	if a := expiring("early", now, now.Add(8*time.Minute)); a.Outcome != client.Rejected {
		err = errors.Join(err, fmt.Errorf("a UUIDv7 from the future was %v", a.Outcome))
	}
	err = errors.Join(err, workload.Until(ctx, func() error {
		if exists("passing") {
			return errors.New("an item outlives its time")
		}
		return nil
	}))
	if !exists("lasting") {
		err = errors.Join(err, errors.New("an item was deleted before its time"))
	}
	return errors.Join(err, rejectsDate(rig.Machines.Members(cluster.Router)[0], rig, -24*time.Hour))
}

// rejectsDate expects a request that is signed with a wrong clock to be rejected, and told the true time.
func rejectsDate(router *cluster.Member, rig *torture.Rig, ahead time.Duration) error {
	const target, body = client.Dynamo + "ListTables", "{}"
	req, err := http.NewRequest(http.MethodPost, "http://"+router.Address, strings.NewReader(body))
	if err != nil {
		return err
	}
	keys, sent := rig.Machines.Manifest(), time.Now()
	sigv4.NewSigner(keys.AccessKey, keys.SecretKey).Sign(req.Header, router.Address, target, []byte(body), sent.Add(ahead))
	req.Close = true
	response, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil || response.StatusCode != http.StatusBadRequest || date.Sub(sent).Abs() > time.Minute {
		return fmt.Errorf("a request dated %v ahead got %s, with the Date %q", ahead, response.Status, response.Header.Get("Date"))
	}
	return nil
}
