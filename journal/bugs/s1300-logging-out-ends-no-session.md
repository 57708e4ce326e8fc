# S1300: logging out of the console ended no session

**Found by** an independent check, in a browser. A copy of the cookie worked after Log out. With the network cut, the button did nothing, and said nothing.

**Cause.** A session is a token that any router checks by the key's secret, and nobody kept anything. Logging out only removed the browser's cookie.

**Fix.** Control records one date with the key, and sessions that would expire by then have ended. That needs level 6. If it can't be recorded, the browser still forgets its cookie, and the page says that a copy may work. If the router doesn't answer, the page stays, and says that logging out failed.

| option | why not |
|---|---|
| A list of ended sessions in each router | Sessions hold at every router |
| Putting them among the revoked keys | That list holds 10,000, so any key could push revocations out of it |
| A list with each key | It needs a bound, and at the bound it needs the date anyway |

**Cost.** Logging out also ends the earlier sessions of the same key, in other browsers.

**Test.** `TestLoggingOutEndsEveryCopyOfTheSessionOrSaysThatItHasNot`.
