# A `dev` cluster that had stopped could lose its ports, and then not resume

**How it showed.** `TestDevServesAndResumes` once failed a whole run of CI: `node-1 can't have its ports back … address already in use`.

**The cause** (reasoned; that run was not repeated). A cluster claims each block of ports with a socket, which goes when it stops. The port in the message was such a guard,
and only other clusters listen on those. Other packages' tests were starting theirs at that moment, and each takes any of 4,553 blocks that it finds free.
A user with two `dev` clusters could meet the same.

**The fix.** A cluster leaves a symbolic link to its layout for each block, in the user's cache folder. Others pass over a block whose link leads somewhere, unless no other is free
([`resting.go`](../../internal/cli/cluster/resting.go)). Taking new ports on resuming would not do, since a store's address is fixed.

**What it cost.** Up to 4,553 small links in `~/.cache/heatsink/ports`. Another user's cluster, or any other program, can still take a port.

**Test.** `TestAStoppedClustersPortsAreLeftAloneUntilItsFolderGoes` starts a search at the stopped cluster's block. `TestDevServesAndResumes` is unchanged.
