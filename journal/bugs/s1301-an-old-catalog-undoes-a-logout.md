# S1301: an old catalog undid a logout

**Found by** an independent check of [S1300](s1300-logging-out-ends-no-session.md). The nodes were down at the logout, which succeeded. After control had lost its folder, the cookie worked again.

**Cause.** Control answered before the nodes had the change in their escrow.

**Fix.** It waits for that, as for any other change, and otherwise the page says that a copy of the cookie may work.

**Test.** `TestALogoutIsConfirmedOnlyOnceItWouldOutlastTheCatalog`.
