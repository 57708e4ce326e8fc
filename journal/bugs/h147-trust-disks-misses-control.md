# H147: `trust-disks` succeeded though it had missed a control process

**Found by** a developer who read the command for what [H20](h20-failure-passes-for-success.md) had left.

**How it showed.** If the operator's machine could reach the nodes but not a control process that waited, the command said that this didn't answer, and exited 0. The catalog went on waiting.

**Cause.** The command tells a dead process from a missed one by whether others hear from it, and they named only nodes.

**Fix.** A node also names the control processes that have answered it in the last 4 s. While none is elected, it tries them all. `settle-locks` needs only nodes, and ignores that list.

**Cost.** One more field in the answer, which 0.3 ignores. Beside a control process that has just hung, the command can take 4 s longer. A process that nobody hears still can't be told from a dead one.

**Tests.** `TestTrustDisksFailsIfItHasMissedAControlProcess`. It was not shown on real processes.
