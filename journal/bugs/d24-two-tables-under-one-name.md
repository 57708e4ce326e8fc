# D24: two routers served two tables under one name

Found by an independent check.

**How it showed.** The catalog lost a `CreateTable`, through `trust-disks` with an old disk or by going back to one that was set aside. The table was made again. A router that had used the first one went on serving that,
acknowledged nine writes which no other router could read, and lost them when it was restarted.

**Cause.** A router doubts what it knows only if its cursor is ahead of control's, and creating a table moves no cursor. Even then it checks a table only after the next request, since the nodes of a deleted table would refuse that. Those of a lost one don't.

**Fix.** A catalog can go back only when it is founded anew, so control tells routers which founding it is. On a change, a router takes the access keys afresh, lists all tables, and forgets those that are missing.

We first took the founding from the header of etcd's answer, where it is always zero inside the process. The test of the router passed, and the check's case did not, so a test on real processes now holds that part.

**Cost.** After each founding, as after a power cut of control's machines, every router that knows a table lists them all: 30 calls for 30,000 tables (not timed). The watch has a new field.

**What remains**, by reasoning. A router that can't reach control serves what it knows, as it is promised to, and so serves a lost table until it can. So the documents say to wait until `status` shows every router before such a name is used again.

**That wait was too short**, as another check showed. `status` went by a router's report, which could come 0.3 s before it had forgotten the table, and a script that followed the steps lost 2 to 8 writes in 7 rounds of 24.
A report now names the founding whose tables the router has checked, and control ignores it if that is an earlier one. So after a founding routers show a second or so later, and their traffic of that second isn't counted. The script then lost nothing in 18 rounds.

**Tests.** `TestARouterIsNotShownWhileItMayServeTablesThatTheCatalogHasLost`, `TestATableThatARefoundedCatalogHasLostIsNotServed` and `TestARouterIsToldWhenTheCatalogHasGoneBackToAnOldCopy`.

## What these fixes left open

Found by an independent check, attacking the last fix. The list of routers goes back with the catalog. One that started after the copy was made, and is cut from control, has no row in `status`, and `status --check` passes.
A lost table's name was then used again, and all 40 writes through that router were lost, in three rounds of three. The operator's steps now say to count the routers (`TestStatusShowsACutOffRouterThatAnOldCatalogNeverKnew`, expected to fail).

No fix was tried. Nodes could report the routers that use them, or refuse a table that control says it has lost, though that table may be one that an operator still wants to rescue.

## The end of it

All these fixes have been deleted, with most of their tests. The catalog now [catches up](../catching-up.md) instead of overruling the nodes, which closes the cases above.
