package main

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

// twoTablesOfOneName asks an emptied catalog for a table that exists, on nodes of which the others were never told.
func (r *Run) twoTablesOfOneName() {
	r.newTable("first", false, 100, 100)
	r.nodes = r.nodes[:6]
	early, late := r.nodes[:3], r.nodes[3:]
	join := func() { each(late, func(m *Member) { r.start(m); r.awaitReady(m) }) }
	if r.control {
		join()
		time.Sleep(5 * time.Second)
	}
	mend := r.sever(early, r.controls)
	if time.Sleep(5 * time.Second); !r.control {
		join()
	}
	mend = sync.OnceFunc(mend)
	defer time.AfterFunc(20*time.Second, mend).Stop() // control may hold the creation back for as long as the cut lasts
	r.newTable("purses", false, 100, 100, "partitions", "1")
	a, _ := r.admin("UpdateItem", addOne("purses", "ann"), nil)
	need(a.Outcome == Done, "the first write was %s", a.Outcome)
	up := r.reboot(append(r.routers[:3:3], r.controls...)...)
	each(r.controls, func(m *Member) { must(os.RemoveAll(m.dir)) })
	mend()
	mend = r.sever(late, r.controls)
	r.loads.Go(up)
	create := object{"TableName": "purses", "KeySchema": []object{{"AttributeName": "pk", "KeyType": "HASH"}}, "AttributeDefinitions": attributes("pk", "S"), "BillingMode": "PAY_PER_REQUEST"}
	acknowledged := []string{"ann"}
	created := r.await(20*time.Second, func() bool { return r.call(r.routers[0], "CreateTable", create, idHeader, "again").Outcome == Done })
	if !r.judge(104, !created, "a live table's name was given to another") {
		r.awaitStatus(41, "purses", "ACTIVE")
		if a, _ := r.admin("UpdateItem", addOne("purses", "bob"), nil); a.Outcome == Done {
			acknowledged = append(acknowledged, "bob")
		}
	}
	mend()
	time.Sleep(20 * time.Second)
	r.spread()
	for _, key := range acknowledged {
		r.judge(62, r.stored("purses", key) != nil, "with all nodes back, the acknowledged item %s is missing", key)
	}
}

// sealedCopy lets a sealed node go on without one peer, and then puts back the disk that it sealed. Each peer has its turn, since either may hold the seal.
func (r *Run) sealedCopy() {
	r.newTable("purses", false, 100, 100, "partitions", "1", "reshape", "off")
	for round := range 4 {
		sealed, absent, witness, key := r.nodes[0], r.nodes[1+round%2], r.nodes[2-round%2], fmt.Sprint("k", round)
		r.awaitHealthy()
		up := r.down(syscall.SIGUSR1, sealed)
		must(shell("sh", "-ec", `rm -rf "$0-kept" "$1"; cp -a --sparse=always "$0" "$0-kept"`, sealed.dir, sealed.marks))
		mend := r.sever([]*Member{absent}, r.members())
		absent.deafen([]*Member{{IP: "10.201.0.1"}}) // the operator's machine
		r.loads.Go(up)
		if time.Sleep(4 * time.Second); !r.control {
			out, err := r.cli(20*time.Second, "trust-disks", "--yes", "--secrets", r.secrets(), sealed.Address)
			r.say("trust-disks: %v %s", err, out)
		}
		written := r.await(4*time.Second, func() bool {
			return r.call(r.routers[0], "UpdateItem", addOne("purses", key), idHeader, key).Outcome == Done
		})
		if r.say("written without %s: %v", absent.Name, written); !written {
			mend()
			continue
		}
		upWitness, upSealed := r.down(syscall.SIGKILL, witness), r.reboot(sealed)
		must(shell("sh", "-ec", `rm -r "$0"; mv "$0-kept" "$0"`, sealed.dir))
		mend()
		r.loads.Go(upSealed)
		time.Sleep(8 * time.Second)
		r.call(r.routers[0], "UpdateItem", addOne("purses", "other"), idHeader, key)
		upWitness()
		if !r.judge(103, r.stored("purses", key) != nil, "an acknowledged write is missing, with all three nodes up") {
			return
		}
	}
}

func init() {
	addCase("two-tables", "an emptied catalog is asked for a table that is on nodes which joined while the others were cut from control; control: they joined before", 6, (*Run).twoTablesOfOneName).Spare = 3
	addCase("sealed-copy", "a sealed disk is put back after trust-disks went around the seal's holder; control: no trust-disks", 3, (*Run).sealedCopy)
	scenarios = append(scenarios, &Scenario{Name: "control-limits", Nodes: 3, Network: true, Shows: map[int][]int{46: {22, 41}},
		About: "tables come, change and go, while control's opens fail and its writes are cut short",
		Play: func(r *Run) {
			r.phoenix("phoenix")
			r.repeat(func() {
				t := r.newTable(fmt.Sprint("table-", r.serial.Add(1)), false, 10, 10)
				r.setBudget(t, 11, 11)
				r.atEnd = append(r.atEnd, func() {
					d := r.describe(t.Name)
					r.judge(41, d.ProvisionedThroughput == throughput{11, 11}, "%s ends as %+v", t.Name, d)
				})
			})
			r.inflict(10, 1, func() {
				resource := pick(r.random, []string{"nofile=3", fmt.Sprint("fsize=", r.random.IntN(1<<14)), fmt.Sprint("fsize=", r.random.IntN(1<<17))})
				each(r.some(1+r.random.IntN(3), r.controls), func(m *Member) { r.limit(3*time.Second, m, resource) })
			})
		}})
}
