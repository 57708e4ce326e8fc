# H1010: another object's odd name made an import fail

**Found by** an independent check. An object nearby had a control character in its name.

**Cause.** XML cannot carry that, so the whole page of the listing was rejected.

**Fix.** Every listing asks for encoded names, and decodes them if the answer says that they are.

**Test.** `TestAnEndlessListOfOddNamesIsReadOnlyAsFarAsIsWanted`.
