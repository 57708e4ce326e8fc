package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// titles are the promises that this program can check, by their numbers.
var titles = map[int]string{
	1: "acknowledged writes survive", 2: "strong reads and writes are linearizable", 3: "reads return only what was written",
	4: "a write applies at most once", 5: "a replay gets the first result", 6: "a misused ID", 7: "old, captured and future IDs",
	8: "a refusal has no effect", 9: "faults cost no right answer", 11: "splits and merges lose nothing",
	12: "an answer within 5 s", 13: "answers have a documented form", 14: "a refusal gives its true reason",
	16: "Query and Scan return each item once", 17: "consistent pages and batches are fresh", 18: "batch writes",
	19: "shared reads", 20: "time to live", 21: "every router serves an ACTIVE table", 22: "a table made again starts empty",
	23: "a backup holds one moment of each key", 24: "backups and restores finish", 25: "110% of the budget", 26: "a changed budget binds",
	27: "the ceiling", 28: "prices", 29: "idle capacity is borrowed", 30: "no bystander is throttled", 32: "failover under a hot key", 33: "hot keys are refused at once",
	34: "a hot key is isolated, once", 35: "pieces merge back", 36: "a majority serves", 37: "the cluster repairs itself",
	38: "a restarted member counts at once", 39: "processes start, and don't crash", 40: "service needs no control",
	41: "control forgets nothing", 42: "one fault stops no key for 1.5 s", 43: "a rolling restart refuses nothing",
	44: "overload costs only the excess", 46: "a full disk", 47: "reboots, and trust-disks", 48: "the operator's calls agree",
	31: "no bystander is slowed", 57: "a change to a table applies once", 59: "a revoked key stays revoked", 60: "unknown and throttled are true", 62: "an old catalog undoes nothing",
	64: "announced keys cost others nothing", 65: "combined writes", 66: "indexes equal their tables", 67: "transactions are atomic and ordered",
	69: "a dead router's locks go in 2 s", 74: "a spoiled disk is refilled", 76: "a global index never goes back", 77: "an added index is whole", 78: "indexes behave as in DynamoDB",
	81: "a cancellation has no effect", 82: "a token's retry gets its outcome", 83: "a conflict takes over a second", 84: "an announcement survives faults",
	88: "a rare key is never refused", 93: "a backup holds what came before", 103: "an old disk never counts", 104: "control catches up",
	49: "replicas are in three zones", 55: "status --check notices the dead", 61: "pages end at the same items", 71: "backup-all and restore-all",
	80: "a transaction's limits and price", 90: "large requests", 91: "on demand keeps the budgets", 94: "restore-all goes on",
	54: "no log holds a secret", 68: "a stopping router answers or does nothing", 70: "a sealed node counts at once", 85: "announced keys are spread", 86: "one key passes the ceiling",
	87: "a refusal names the tag", 89: "hot keys get equal shares", 96: "a backup protects its table", 105: "rebuild-map", 109: "a write needs a signed ID",
	110: "no right implies another", 111: "a key's limits", 112: "a secret is shown once", 117: "Server-Timing",
	10: "no wall clock breaks a promise", 15: "types and numbers", 50: "a release runs on the last one's folders", 51: "a bad signature has no effect",
	56: "a stopped import goes on", 58: "nothing expires early, though clocks jump", 63: "an upgrade refuses nothing", 92: "a refused page is continued",
	95: "a schedule deletes only its own", 97: "import --from", 101: "a damaged store is kept", 106: "the level, and --finish",
	79: "a global index follows promptly", 100: "a node's memory", 102: "a full node hands over",
	113: "a router's limits", 115: "a repeated flag is rejected", 116: "no label names a partition or key",
	52: "mutual TLS, roles and rotation", 53: "no client stalls a process", 72: "a slow node hands over", 73: "cells",
	75: "0.1's folders are left alone", 98: "background work keeps to its rates", 99: "a node's writes, and its restart",
	118: "boto3's example and the AWS CLI", 120: "a flood spares other tables",
	107: "an old release leaves a folder alone", 108: "old folders and backups open whole", 114: "one zone at a time loses nothing",
	121: "each change has exactly one record", 122: "records are in order, with true images", 123: "what had no effect has no record",
	124: "a shard always gives the same records", 125: "only old records are trimmed", 126: "shards, and a stream's errors",
	127: "reading a stream spends no budget", 128: "expiry's records name the service", 129: "a restore holds its second",
	130: "one second holds transactions whole", 131: "restorable times, and gaps", 132: "recovery outlives table and cluster",
	133: "no retry applies again after a restore", 134: "a store that is down refuses no write", 135: "an export holds its second",
	136: "an incremental export has each change", 137: "ImportTable holds its files' items", 138: "exports stay in their places",
	139: "the default budgets and ceiling", 140: "WarmThroughput", 141: "a late router stands aside", 142: "a cluster is founded once",
	143: "replicas compare equal", 144: "a write for one table's ID", 145: "import --follow ends with the source", 146: "a standby refuses writes until opened",
	147: "usage is what clients were charged",
}

// A Verdict is what a record shows of one promise.
type Verdict struct {
	Cases    int
	Breaches []string
	Remark   string
}

// Verdicts holds one for each promise that was exercised.
type Verdicts map[int]*Verdict

func (v Verdicts) of(promise int) *Verdict {
	if v[promise] == nil {
		v[promise] = new(Verdict)
	}
	return v[promise]
}

// expect counts one case of a promise, and a breach unless it held.
func (v Verdicts) expect(promise int, held bool, format string, args ...any) bool {
	verdict := v.of(promise)
	if verdict.Cases++; !held {
		verdict.Breaches = append(verdict.Breaches, fmt.Sprintf(format, args...))
	}
	return held
}

func (v Verdicts) broken() (promises []int) {
	for _, promise := range slices.Sorted(maps.Keys(v)) {
		if len(v[promise].Breaches) > 0 {
			promises = append(promises, promise)
		}
	}
	return promises
}

// check judges a record against every promise.
func check(r *Record) Verdicts {
	v := Verdicts{}
	checkItems(r, v)
	checkLedgers(r, v)
	checkStreams(r, v)
	checkAnswers(r, v)
	checkLimits(r, v)
	checkService(r, v)
	checkBystanders(r, v)
	checkRareKeys(r, v)
	for _, note := range r.Notes {
		if note.Promise != 0 {
			v.expect(note.Promise, note.Held, "at %.3fs: %s", note.At.Seconds(), note.Text)
		}
	}
	if s := findScenario(r.Scenario); s != nil {
		for promise, others := range s.Shows {
			for _, other := range others {
				if v[other] != nil {
					v.expect(promise, len(v[other].Breaches) == 0, "by P%d, in this scenario", other)
				}
			}
		}
	}
	return v
}

// print gives a line for each promise, with so many of its breaches.
func (v Verdicts) print(w io.Writer, examples int) {
	for _, promise := range slices.Sorted(maps.Keys(titles)) {
		verdict, state := v.of(promise), "not exercised"
		if n := len(verdict.Breaches); n > 0 {
			state = fmt.Sprintf("BROKEN %d of %d", n, verdict.Cases)
		} else if verdict.Cases > 0 {
			state = fmt.Sprintf("held in %d", verdict.Cases)
		}
		if verdict.Remark != "" {
			state += " (" + verdict.Remark + ")"
		}
		if len(verdict.Breaches) > 0 {
			state += ": " + strings.Join(verdict.Breaches[:min(examples, len(verdict.Breaches))], "\n\t")
		}
		fmt.Fprintf(w, "P%-3d %-41s %s\n", promise, titles[promise], state)
	}
}

// summary says how much a run did, and how well the machine bore it.
func (r *Record) summary() string {
	outcomes, attempts, partitions, total := map[Outcome]int{}, 0, map[string]bool{}, 0
	for t := range r.tries() {
		outcomes[t.Outcome]++
		partitions[t.Partition] = true
		attempts++
	}
	for _, busy := range r.Busy {
		total += busy
	}
	return fmt.Sprintf("%s, seed %d: %d operations and %d walks in %d attempts %v, on %d partitions, with %d outages of a member. Cores %d%% busy, %d%% at most; %d stalls of the machine",
		r.Scenario, r.Seed, len(r.Ops)+len(r.Deals), len(r.Walks), attempts, outcomes, max(0, len(partitions)-1), len(r.Outages), total/max(len(r.Busy), 1), slices.Max(append(r.Busy, 0)), len(r.Stalls))
}
