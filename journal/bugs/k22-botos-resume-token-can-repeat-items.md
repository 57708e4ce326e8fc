# K22: boto's resume token can repeat items if the data changes

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. `resume_token_repeats_an_item.py` showed it on real processes.

**boto's resume token can repeat items** if the data changes between two calls, or a limit is lowered to under 64.

Wrong answer; plain use.

**It is a limit**, and not fixed. No fix is possible outside the client, by the proof below, which has [been challenged](../limits-challenged.md#k22). `TestAChangeShiftsBotosResumeTokenUnlessItsChunksEndWithPages` replaces the marked test.

The token is a page's start and a number of items to drop. botocore asks for that page again, and never sends the number. So its request is that of a new reader, who must be given an item that has been added meanwhile.
Every later item then moves up by one, and botocore gives one twice. An item that is deleted makes it skip one in the same way. DynamoDB's clients meet the same.
[The case of a lowered limit](../pages.md) is one of pages that the budget could no longer hold.

In that script boto3 read 0, 1, 1, 2, 3. The body of its resumed request was the same, byte for byte, as that of its first. Only pages of a single item would leave it nothing to drop, and a page must not depend on who asks.

## Why no store can fix it

A developer who had not written the above checked it against `PageIterator` in botocore 1.43.11, which drops the items only after the response has come.

1. A key has the items 0 to 3. Reader A asks for a page, with no `Limit`, and gets all four. The interface leaves no choice: a page ends only at `Limit`, at the end of the data or at 1 MB. A keeps two, and its token says "from the start, drop 2".
2. The item −1 is written, and acknowledged.
3. A strong request comes, with the same body, a new invocation ID and the same access key. It is either A's resumption or a new reader's first, and nothing in it tells which.
4. A new reader must get −1, 0, 1, 2, 3, in that order. So A gets the same, drops two, and has item 1 twice.

Any other answer in step 4 is a stale or misordered strong read. Pages of one item in step 1 would break the rule of where pages end, and multiply every `Query`'s calls by its items.

**Checked by an independent tester**, on paper. The proof holds. A snapshot can't ride in `LastEvaluatedKey`, since the first page's token has none, and the resumption may come from another process.
Recent botocore does mark a paginator's calls in `User-Agent`, so those alone could be given pages of one item. But a page must not depend on who asks, and older releases have no such mark.
