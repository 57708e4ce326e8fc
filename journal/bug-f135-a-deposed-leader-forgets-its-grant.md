# F135: two leaders minted one slice of a budget for 93 ms

**Found by** the simulation, in seed 34000500003 at `705c5e6c`. It has not been shown on real processes.

**How it showed.** A leader that had been cut off came back. It answered its successor's heartbeat, and 2 ms later voted for the third member, which couldn't reach that successor. Both of those then minted.

**Cause.** The heartbeat gave the successor a [grant](minting.md), but the old leader stepped down only as that turn ended. Noting how far it had minted itself, it wiped the grant out.

**What was tried.** It is open.

- Sparing a grant of a later term than the leader's changed nothing, since that term has moved on by then too. Its unit test passed all the same.
- Having `resign` do nothing while `grant.leader` is set cures it: the seed's trace is the same until that vote, and it passes.
  But seed 7 of `TestLeadersLeaveANodeWhoseLinkStaysSlow` then fails, with 21% of requests refused or slow. We haven't traced whether the change causes that, or only leads that seed to [F12](bug-f12-slow-recovery.md), so we undid it.

**Test.** `TestADeposedLeaderKeepsItsGrantToItsSuccessor` is marked.
