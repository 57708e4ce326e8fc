# H1380: the console hides long names, leaves out reasons, and shows a few wrong figures

**Found by** an independent check of 0.5. It is open.

**How it showed.** The console was tried in a browser. Its figures agreed with the client's and the commands', and markup stayed text. Each fault below was seen once. [S1300](s1300-logging-out-ends-no-session.md) was found with them.

| steps | what it shows |
|---|---|
| Create a table with a name of 255 characters, and open Tables or History at 1280 px | The name pushes every other column out of view. A tag key of 128 characters does the same in Usage |
| Flood `prod-game-sessions-eu` and `-us`, and open Cluster | Both read "prod-game-ses…", with no tooltip, and "pr…" at 1024 px. Hot keys with a common prefix look alike too |
| With recovery on, put a file in place of the backups' folder, and wait two minutes | Only "A backup or restore is held up", without the table, lag and cause that `status` gives |
| Kill a node, and let the repair end | "Less to spare", and not why, while `status` says healthy |
| Log in with a key that has `read,write` on one table, and click that table | A blank page, with "not authorized to administer any table" |
| Revoke a key while its Usage page is open | Its figures stay for up to a minute |
| Kill a node | For a second, "0 B to copy; three again in about 1 s". The dead node's load bar is full |
| Open Cluster while a table has a stream | The column "Records" holds bytes |

**Cause.** The files are in `internal/router/console/web`. In `console.css`, `td.plain` has no greatest width, and `td.name` cuts a name's end, which is what tells such names apart. In `cluster.js`, `verdict` drops the text of `BackupsHeldUp`, and says "Less to spare" for any member that is down. `nodes` draws a dead node's last load, and `streams` has the wrong heading. The causes of the blank page, the late login form and the "0 B" were not traced.

**Ideas for a fix,** none of them tried. Shorten names in the middle, and give each a tooltip. Show the reasons that `DescribeCluster` already gives. Draw no load for a node that is down. Show a key the parts of a table's page that it may see.

**Test.** `TestNoColumnOfBytesIsHeadedAsACount` is marked. It shows only the wrong heading. The other faults have no test, since they need a browser.
