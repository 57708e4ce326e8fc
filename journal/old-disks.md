# Old disks: suspect every restart

*Since [the mark](proof-of-the-latest-disk.md), only a restart with no proof is suspected. Vetting and testimony are now recovery and recovery response.*

## The problem

A node may come back with an earlier copy of its disk, even one taken during its last run. Raft
assumes that never happens. If B acknowledged a write with A, and returns without it while A is
away, B and C elect a leader that lacks it. `TestOldDiskWaitsForTheOnlyWitness` tells that story.

## Options

1. **Detect it, and replace the store.** This was the plan. Every sync advances a stamp, every
   message carries it, peers save the stamps they have seen, and a booting node asks them. A proven
   rollback retires the whole store, which is then refilled. Since a witness can lose its last stamps
   in a power cut, the plan also needed a *floor*: adopt the peers' term, and support no candidate
   whose log trails theirs.
2. **Keep only the floor.** Working through why the floor was needed showed that it is enough alone.
   It makes a replica safe whatever it has forgotten, so nothing has to be detected.

We built the second; the first was only reasoned about. It drops the stamps, the witnesses' records
and the verdict. The rollback path also becomes the path of *every* restart, so it can't rot. And an
old copy catches up from where it is, where the first plan would have copied 225 GB again.

The argument is above the type, in `internal/node/replica/recovery.go`.

## What the floor didn't cover

- **The leader's memory.** A leader that believes B holds entry 100 never sends it again, and its
  heartbeat tells B to apply whatever it has there. Comparing indexes is not enough, since an old
  copy can hold a *different* entry 100. The leader's testimony gives index and term, and on a mismatch B
  moves to the next term, which makes the leader forget. An ordinary restart causes no election.
- **Replicas that the old copy lacks.** They look new, and a new replica may vote. Vetting every new
  replica would stop splits and repairs whenever one node is down. So a descriptor records, for each
  member, the run of its node in which it was conceived. In that run it can't have had an earlier
  life, and needs no vetting.
- **A floor that nobody can reach.** A witness may report entries that it then loses in a power cut,
  so testimonies are asked for again while there is no leader. A learner may hold the best log and be
  unable to campaign, so a learner's log doesn't count.
- **Witnesses that are out of date.** An old copy names the voters of its own day. If one has since lost
  its disk and the other has been removed and forgotten it, the replica passed on no evidence, and then
  voted for a member that it had never heard of. The simulation lost acknowledged writes this way. Now a
  stranger must testify before it is heeded, and the voters that it names become witnesses too.
  Writing that story as a test showed a second way: the forgetful member became a hollow voter, and the two
  elected a leader of the obsolete membership. So the new store at a lost voter's address is now asked as well.

## Empty disks

An empty disk is a new store at an old address. Messages name the store, so it takes nothing meant
for its predecessor. Each leader that sees it replaces the old member with a learner, without control.

## The price

A replica that restarts while another voter is down waits, since that voter may hold the only evidence.
Its status says for whom. The overrides are to declare the other node lost, or to vouch for the disk
with `--trust-disk`. A timeout would be a way of losing acknowledged writes, so there is none.

We looked for a way to shorten that wait, and built none. Both of these are only reasoned:

- **Demote a dead voter at once**, as the catalog does. The two that are left could then restart in turn. But if the demoted one was
  only paused and one of the others then dies, the group is lost where today it recovers by itself.
- **Fence the dead run.** While B still runs, it promises the leader A to make no promise with C's present boot. C can't act in a later
  boot without A's testimony, so A could then answer for C. If C has really died the fence costs nothing. It needs a protocol for
  lifting it, helps only while A survives, and a mistake in it loses acknowledged writes. It is the one that we would try.

A replica also waits for control, in one case: it has restarted, and another of its voters has lost all knowledge
of the partition. That voter may be the only one that knew of a move, and a review did lose a write this way (an old copy,
a wiped disk, a voter that was cut off, and the newcomer down). To the replica it looks just like a power cut in which one disk
died. Waiting for an operator would have been safe, and would have made that ordinary accident need one. Control's copy of the
descriptor tells the two apart, a second or so after control is up.

It has since come to wait for control [whenever another voter may have forgotten too](bugs/d9-forgetful-voters.md), and that accident [does need an operator](bugs/d17-false-witnesses.md).

Not covered:

- Two of a group's disks rolled back together.
- A machine restored with its memory, which is noticed only if a leader's heartbeat points past the end of its log.

## A reopened vetting slept

Seed 194 of the simulation, on the day that a change to the pool gave it a new course, left a partition unhealthy for good.
A restarted replica had passed its vetting and was following a leader. A learner had testified that it knew nothing, which
didn't matter then. News of a later descriptor made that learner a voter and reopened the vetting, which now needed a fresh
testimony or control's word. But the replica still believed that it had a leader, so it asked nobody and wasn't reported as leaderless.
A replica that isn't vetted now forgets its leader. `TestAReplicaWhoseVettingIsReopenedGoesOnAsking` fails without that.
