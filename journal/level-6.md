# Level 6, and why the oldest level stays at 4

Release 0.5 fixed the formats of level 5, so this release's new ones have level 6.

Each earlier release raised `level.Oldest` to the last one's level, and deleted the gates below it. Doing so now would delete about 30 checks in control, routers and nodes, in the very files that the fixes were changing, and it mends no bug. It would also take a stopped cluster of 0.4 straight to level 6, with no way back.

So a cluster at level 4 can still be rolled to this release, and `--finish` takes it to level 6 in one step. `TestAnUpgradeFromRelease04RefusesNothingAndCanBeTakenBack` keeps that honest. The cost is that the gates of level 5 stay for one more release.

A fixture can't hold a history of 0.5, since fixtures are dated years back and a history lasts 35 days. `TestTheHistoriesAndExportsOfRelease05OpenWhole` builds that release, and has it write one.
