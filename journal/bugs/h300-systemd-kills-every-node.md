# H300: under the shipped systemd unit, no node of 0.4 could start

**How it showed.** A node that was started under its unit's `SystemCallFilter=@system-service` died of SIGSYS, in 3 runs of 3. Control and the router served, and so did 0.3's node. No test had run anything under that filter.

**Cause.** [H85](h85-a-quota.md)'s fix calls `quotactl_fd`, which systemd files under `@privileged`. Without `SystemCallErrorNumber=`, a forbidden call kills the process.

**Options.**

| option | why not, or why |
|---|---|
| Mend only the unit | Operators who replace just the binary keep their old one. |
| Never ask under a filter | Ten lines, but the shipped unit always has a filter, so production would never see a quota. |
| Ask only if the mount's options name a quota | ext4's own quotas show no option, and a node that has one would still be killed. |
| Try the call on a thread of its own | systemd's action kills the whole process. |
| **Try it once in a child** | A child inherits the filter, and its death is the answer. Chosen. |

The trial is made only if `PR_GET_SECCOMP` shows a filter. The child can't dump core. The node's unit now allows the call, and all three units make a forbidden call fail instead of kill.

**What it doesn't cover.** Under an old unit a node sees no quota, as on NFS, and logs that once. systemd itself has not been run: the test loads the unit's list with libseccomp.

**The test** runs each role under its unit's list and under 0.4's, with a kill for anything else, through a table's creation, writes, a backup and a restart. So the next new system call fails a test, and not a cluster.
