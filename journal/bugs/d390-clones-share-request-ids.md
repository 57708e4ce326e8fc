# D390: copies of one client process share request IDs

**Found by** an independent check of the claim that no stock SDK reuses an ID ([K20](k20-strong-scan-gets-an-old-page.md)), from the SDKs' sources. It has not been run with that SDK.

**What it takes.** The SDK for C++ draws `amz-sdk-invocation-id` from `UUID::PseudoRandomUUID`, a Mersenne twister that each thread seeds once. A thread that has made a call and then forks leaves two processes with the same sequence. A process that is cloned from a snapshot would do the same with any such generator.
If both send the same write to one item under one ID, the second gets the first's result. So an acknowledged increment is lost. DynamoDB ignores that header, and applies both.

**It is a limit**, and not fixed. The two requests can have the same bytes, as a request and a proxy's copy of it do, and the copy must have no effect. Telling them apart by the client's address or connection fails behind a proxy.
Two first attempts with different dates could be told apart, but a client that repeats a call under its SDK's ID is promised the first result.

**Test.** `TestCallsThatShareAnSDKsIDAreOneWriteUnlessTheyHaveTheirOwn`.
