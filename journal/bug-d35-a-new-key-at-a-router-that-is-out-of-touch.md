# D35: a router that was out of touch with control rejected a new access key

Found by a tester.

**How it showed.** A key was made while one router was paused for 12 s. As that router woke, it answered `UnrecognizedClientException`, which SDKs don't retry.

**Cause.** A router waited 250 ms for an unknown key, and then said that there was none, even if its last call to control had failed.

**Fix.** It then refuses the request with a 503. Another tester found that a link which fell silent was noticed only after 10 s, so the same now goes once control's answer is half a second overdue, 2.5 s after its last.

**Cost.** While control is down, a mistyped or revoked key gets a 503 too, and its SDK retries.

**Tests.** `TestARouterThatIsOutOfTouchRejectsNoKey` and `TestARouterWhoseLinkToControlHasFallenSilentRejectsNoKey`.

## What is open

A key that is made and used within those 2.5 s is still rejected. That tester paused the elected control process, and a third of the uses of new keys were rejected, from 1.0 to 1.9 s after the pause began.
To be sure, a router must hear from control after the request came. Waiting for the next answer would hold each stranger's connection for 2 s, not a quarter of one, and asking at once would let strangers load control. Neither was tried.
`TestANewKeyIsNotRejectedJustAsControlFallsSilent` is marked as expected to fail.
