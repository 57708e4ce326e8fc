package main

import (
	"fmt"
	"slices"
	"syscall"
	"time"
)

// moveAway moves each replica of a table's only partition to a node that had none, and returns the nodes that it has left.
func (r *Run) moveAway(t *Table) (old []*Member) {
	old = r.group(t)
	fresh := slices.DeleteFunc(slices.Clone(r.nodes), func(m *Member) bool { return slices.Contains(old, m) })
	for _, from := range old {
		to := fresh[slices.IndexFunc(fresh, func(m *Member) bool { return slices.Index(r.nodes, m)%3 == slices.Index(r.nodes, from)%3 })]
		need(r.await(30*time.Second, func() bool {
			var reply struct{ Partitions []Partition }
			if !r.call(r.routers[0], "Heatsink.DescribePartitions", object{"TableName": t.Name}).decode(&reply) {
				return false
			}
			p := reply.Partitions[0]
			r.call(r.routers[0], "Heatsink.MovePartition", object{"TableName": t.Name, "PartitionId": p.ID, "From": from.Address, "To": to.Address})
			time.Sleep(300 * time.Millisecond)
			return !slices.Contains(p.Replicas, from.Address)
		}), "the replica on %s did not move", from.Name)
	}
	return old
}

// idleRouter has routers use a table, and again once it has moved and control is down.
func (r *Run) idleRouter() {
	t := r.newTable("purses", false, 100, 100, "partitions", "1", "reshape", "off")
	read := func(router *Member) answer {
		return r.call(router, "GetItem", object{"TableName": t.Name, "Key": keyOf("ann"), "ConsistentRead": true})
	}
	each(r.routers, func(router *Member) { need(read(router).Outcome == Done, "%s doesn't serve the table", router.Name) })
	old := r.moveAway(t)
	for _, router := range unless(r, r.routers[:1], r.routers) {
		need(read(router).Outcome == Done, "%s doesn't serve the table after its move", router.Name)
	}
	if r.record.Seed%2 == 0 {
		defer r.down(syscall.SIGTERM, old...)()
	}
	time.Sleep(20 * time.Second)
	up := r.down(syscall.SIGKILL, r.controls...)
	each(r.routers, func(router *Member) {
		var a answer
		served := r.await(15*time.Second, func() bool { a = read(router); return a.Outcome == Done })
		r.judge(40, served, "%s has used the table, and all its replicas are up, but without control it is %s for 15 s: %s", router.Name, a.Outcome, a.body)
	})
	up()
}

// indexGoesBack reads a global index through a router that was paused together with the index's leader, as on one machine.
func (r *Run) indexGoesBack() {
	r.extras.Store("scores", object{"AttributeDefinitions": attributes("pk", "S", "n", "N"), "GlobalSecondaryIndexes": []object{index("board", "pk", "n", 100)}})
	r.table("scores", false, 100, 100, "partitions", "1", "reshape", "off")
	read := func(router *Member) (score int) {
		var reply struct{ Items []wireItem }
		query := object{"TableName": "scores", "IndexName": "board", "KeyConditionExpression": "pk = :k", "ExpressionAttributeValues": object{":k": str("ann")}}
		if r.call(router, "Query", query).decode(&reply) && len(reply.Items) == 1 {
			fmt.Sscan(reply.Items[0]["n"].N, &score)
		}
		return score
	}
	raise := func(to int) {
		r.admin("UpdateItem", addOne("scores", "ann"), nil)
		need(r.await(20*time.Second, func() bool { return read(r.routers[0]) == to }), "the index never showed %d", to)
	}
	raise(1)
	for score := 2; score < 10; score++ {
		var reply struct{ Partitions []Partition }
		r.admin("Heatsink.DescribePartitions", object{"TableName": "scores", "IndexName": "board"}, &reply)
		leader := r.nodes[max(0, slices.IndexFunc(r.nodes, func(m *Member) bool { return m.Address == reply.Partitions[0].Leader }))]
		read(r.routers[1])
		thaw := r.freeze(unless(r, []*Member{r.routers[1], leader}, r.routers[1:2])[r.record.Seed%2:]...)
		raise(score)
		time.AfterFunc(5*time.Millisecond, thaw)
		got := read(r.routers[1])
		r.judge(76, got == 0 || got == score, "the index showed %d, and to a later query %d", score, got)
		time.Sleep(2 * time.Second)
	}
}

func init() {
	addCase("idle-router", "a table moves to other nodes while a router has no call for it, and then control goes down, and on even seeds the old nodes; control: it has one", 6, (*Run).idleRouter)
	addCase("index-goes-back", "a global index is read as its leader wakes from a pause, and on even seeds its router too; control: the leader isn't paused", 3, (*Run).indexGoesBack)
}
