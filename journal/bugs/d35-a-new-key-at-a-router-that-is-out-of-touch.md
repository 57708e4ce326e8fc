# D35: a router that was out of touch with control rejected a new access key

Found by a tester.

**How it showed.** A key was made while one router was paused for 12 s. As that router woke, it answered `UnrecognizedClientException`, which SDKs don't retry.

**Cause.** A router waited 250 ms for an unknown key, and then said that there was none, even if its last call to control had failed.

**Fix.** A router rejects a key only once control has answered a call that began after the request came. It gives its long poll up for a short one, which all such requests share. If no answer comes in 2 s, it refuses with a 503.

**Wrong guess.** We first gave the 503 only once a call had failed. Another tester paused the elected control process, and a third of the uses of new keys were still rejected, for about a second. Behind a link that fell silent, that lasted 9 s.

**Cost.** While control is down, a mistyped or revoked key gets a 503 too, and its SDK retries. A rejection takes 200 to 400 ms, where it took 250. Strangers can make a router call control about nine times a second, counting the long polls that it gives up.
If the elected control process has just been paused, a stranger's request starts the router's wait for it again, and a revocation reaches that router about a second later.

A third tester found that 9,000 strangers who waited so kept a newcomer at their address out for over 5 s. At most 1,024 now wait so long, and the rest 250 ms, as all used to. Refusing the rest at once didn't help.
In one run on a busy machine, with control paused, that newcomer's longest wait was then 4.2 s, against 1.2 s before any of this.

**Tests.** `TestARouterThatIsOutOfTouchRejectsNoKey`, `TestOnlySoManyStrangersWaitLongForASilentControl` and `TestStrangersAreSoonRejectedAndCannotLoadControl`.
