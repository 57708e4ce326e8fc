# K22: boto's resume token can repeat items if the data changes

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. `experiments/clients/resume_token_repeats_an_item.py` shows it on real processes.

**boto's resume token can repeat items** if the data changes between two calls, or a limit is lowered to under 64.

Wrong answer; plain use.

**It is open.** We see no fix outside the client, but nobody has checked this argument. `TestBotosPaginatorRepeatsNoItemThoughOneIsAddedBeforeIt` shows it.

The token is a page's start and a number of items to drop. botocore asks for that page again, and never sends the number. So its request is that of a new reader, who must be given an item that has been added meanwhile.
Every later item then moves up by one, and botocore gives one twice. An item that is deleted makes it skip one in the same way. DynamoDB's clients meet the same.
[The case of a lowered limit](pages.md) is one of pages that the budget could no longer hold.

In that script boto3 read 0, 1, 1, 2, 3. The body of its resumed request was the same, byte for byte, as that of its first. Only pages of a single item would leave it nothing to drop, and a page must not depend on who asks.
