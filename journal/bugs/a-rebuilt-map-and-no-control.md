# A rebuilt map, and no control to fetch it from

Found by a tester.

**How it showed.** A router was paused, `rebuild-map` was run, control was killed, and the router was resumed. It refused every request for that table, in three runs of three. A router is meant to go on serving the tables that it has used while control is down.

**Cause.** The router had been told that its map was out of date, and dropped it before it could fetch the new one.

**Why it stays.** A map is rebuilt because it may be false: it may lead to a thief's node, and its routes would outrank the true ones. A router that went on with it could give wrong answers, so it waits. That is reasoned; no other way was tried.
[The operator's steps](../../docs/security.md#rotating-certificates) say to keep control up afterwards.
