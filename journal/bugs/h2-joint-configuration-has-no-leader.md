# H2: a repair that had just entered its joint configuration never elected a leader

**How it showed.** d is to replace b. The leader c applies the entry that makes d a voter, and is cut off before it tells anybody. a is elected, gives d one more entry, and dies.
c needs d's vote, but d has the longer log. d takes itself for a learner, and never campaigns.

**Cause.** Only c knew that the entry was committed. A replica took another's applied position only at the *end* of a move, and only from a request, which a replica that can campaign never sent.

**Fix.** [The same as for H1](h1-pieces-refuse-each-other.md): answers carry the applied position too, and any replica that has no leader takes it. The special case for a move's end has gone.

**Cost.** At a move's end, a replica that is campaigning takes the leaver's word only from its fourth try on, which is up to about half a second later than before.

**Test.** `TestAGroupOutlivesALeaderThatToldNobodyOfTheStartOfAJointConfiguration`.
