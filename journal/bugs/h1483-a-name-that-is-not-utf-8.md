# H1483: a file's name that isn't UTF-8 held an import up

**Found by** an independent check.

**Cause.** Package `fs` opens no such name. Its error passed for a failure of the store, which is tried again.

**Fix.** The listing of a folder says that the name is at fault, and the import fails. A first guess, that the name broke a message to a node, was wrong: it never got so far.

**Test.** `TestANameThatIsNotUTF8FailsAnImport`.
