# H1007: with the store unmounted, the backup commands blamed control

**Found by** an independent check. They said "no answer in time" after 18 s, and pointed to a `/readyz` that said ready.

**Cause.** The router repeated the call for 15 s before it passed on control's reason. The command tried again, ran out of time, and dropped that answer. With two routers it never waited long enough to hear it.

**Fix.** A router passes on a failure of the store after 4 s, and a command that runs out of time shows the last refusal. So an SDK now sees a 503, and retries, where the router used to ride out up to 15 s.

**Tests.** `TestCommandsSayThatTheStoreIsNotMounted`.
