# D1047: `status` said that everything was down just after an election

**Found by** an independent check. For under a second, every member was down and every partition leaderless, while every write succeeded.

**Cause.** A new controller had no state for a member that has yet to report.

**Fix.** Its answer says `JustElected` until all have reported, or 3 s have passed, which is when any member counts as down. Members are `unknown` meanwhile, the console says so, and `status` asks again. So after the elected process has died, `status` takes up to 3 s longer. The gauges are as before: the alerts on them outlast an election.

**Test.** `TestANewControllerSaysThatItHasYetToHearFromAll` and `TestStatusWaitsUntilANewControlHasHeardFromAll`
