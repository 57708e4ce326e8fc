# F64: after large items have expired, expiry can rest for two minutes

**Found by** an independent tester of indexes, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promise:** P20, also as `docs/compatibility.md` narrows it: a second, plus 5 ms for each item that has yet to expire.

**What it takes:** plain use, no fault. A partition has 1,000 items that expire tomorrow. Sixty items of 130 KB expire, and a small one just after them.

**Expected:** the small item goes within about 6 s.

**Got:** it went after 119 s (`PATIENCE=230`). In the other run it was still there when the script gave up, after 60 s.

**Runs:** 2 of 2. In the control the sixty are small, and it went after 4 s.

**Cause:** `passStep.read` (`internal/node/partition/expiry.go:122`) counts every entry that isn't due as it walks a stretch (`p.pass`). If the due items then prove large, it cuts the stretch short (line 132), but keeps the count. The next step walks and counts the same entries again, up to about 60 times. `applyPass` (line 185) then rests 5 ms for each count, and the whole partition expires nothing meanwhile. By the code, due items that average over about 2 KiB are enough to begin this.

**The same mistake, by reading:** if a lagging index or an unknown date sets `wallMs` to zero during a pass, all the remaining due items count as passed, and lengthen the rest too.

**The fix.** A step that is cut short counts only the entries before the cut. A pass that loses the date waits where it is, and no longer passes over what is due. It costs nothing.

**Tests.** `TestLargeItemsLengthenNoRestOfExpiry` and `TestAPassThatLosesTheDateGoesOnOnceThatIsBack`. `TestExpiryDoesNotRestTooLong` plays the tester's script, in which the small item now goes after 4 s.
