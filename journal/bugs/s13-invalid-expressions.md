# S13: invalid expressions took a router's memory and lanes

**Found by** an independent tester of access and limits, at `abcc0f6f`.

**How it showed.** Invalid `GetItem`s of 70 KB took a router past 7 GB. One invalid `Scan` held its lane for huge requests for 4 s.

**Cause.** After an error the parser reads on, since DynamoDB reports a syntax error first. It went on checking too, though the error may have been the very limit that bounds those checks. Each check printed whole names and values, for a message that was thrown away.

**Fix.** After the first error the parser only looks for a syntax error. Its messages, and that for a set's duplicates, quote at most 255 bytes of a name or value. The other messages that quote a request do so once, so they cost no more than reading it.

**Test.** `FuzzParsingTakesMemoryByTheTextAlone` allows 1 KiB of memory for each byte of text, whatever the placeholders hold. Before the fix, 4 KB of text took up to 697 MB.
