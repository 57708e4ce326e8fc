# H23: an election that was about to be won was given up, and took half a second longer

**How it showed.** Seed 700354 of the simulation wrote nothing for 1.55 s after a leader's pause. It had been marked for [F9](f9-bystanders-that-wait.md) by that symptom.

**Cause.** The fixes of D1 and H1 let a replica whose search for a leader is failing ask the others what they have applied. Raft takes that news only as a follower, so it ends a campaign.
A search counts as failing by its fourth try, which takes 0.3 s. But one follower may give a leader up 0.65 s before the other, and fail only for that. The try that at last won its poll
also asked around, and the answer ended it. Its next try was 0.6 s away, and meanwhile it insisted on its turn, and so ignored the other's polls.

**Fix.** A replica whose campaign is ended in that way starts its search again at once. That happens only when its commit index advances, so it can't repeat without end.

**Cost.** One more poll and vote in such an election.

**Test.** `TestALeaderIsElectedAsSoonAsTheSecondFollowerGivesUp`. With this fix alone, the seed passes.
