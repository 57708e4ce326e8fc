# D1302: damaged UTF-16 was imported without an error

**Found by** an independent check of [the fixes to imports](../reading-imports.md). Two keys that ended in half a surrogate pair became one, and a file that was cut at an odd byte stored a wrong value.

**Cause.** The decoder puts U+FFFD for what it cannot read.

**Fix.** U+FFFD in a file of UTF-16 fails the import, which asks for UTF-8. The decoder can't say whether the file really had that character.

**Test.** `TestEachRowIsReadOrCountedOrTheFileFails`.
