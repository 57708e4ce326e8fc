# D12: keys with half a surrogate pair, or bad UTF-8, overwrote each other

**How it showed.** Puts of `ann\ud83d`, `ann\ud83e` and `ann\xff` were all acknowledged, and a read of the first returned the last one's item.
JavaScript sends such a string for a name that was cut short in an emoji.

**Cause.** JSON decoders put U+FFFD in place of what they can't read. The router has three of them: its own for items, which leaves escapes to the standard library, `jx` for
parameters, and `encoding/json` for calls that aren't for items. So the same could happen to attributes' names, the members of a set, and tags.

**Fix.** One check of the whole body, `item.CheckUnicode`, after the signature and before any decoder. What fails it gets a `ValidationException`.
That covers every string of every call, and the code that mended attributes' names is gone.

**Cost.** Two more passes over each body, which are quick beside hashing it (not measured). A client that sent such strings is now rejected, also where they are only values.
Items that were stored so are reached by the key with U+FFFD. What DynamoDB does with these strings was not established.

**Tests.** `TestKeysThatAreNotUnicodeDoNotOverwriteEachOther` and `TestOnlyUnicodeIsTakenInAnyString`.
`TestAnUpdateMakesOnlyNamesThatAPutCould` expected a bad name to be mended, and now expects it to be rejected.

**Attacked, and held.** Pairs in either case, an escaped backslash before `u`, U+0000, U+FFFD, U+FFFF and U+10FFFF are taken and returned in keys, names and sets. Reversed pairs, a half before a raw emoji, and surrogates or overlong forms in UTF-8 are rejected.
