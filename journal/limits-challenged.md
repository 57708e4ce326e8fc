# Limits, challenged

**The problem.** Nine known issues were to leave the list unfixed: four as impossible to fix, and five as no wrong answer. Earlier "limits" had often turned out to be bugs ([D52](bugs/d51-an-attempt-that-was-given-up.md#when-the-hang-up-is-hidden-fixed), [K20](bugs/k20-strong-scan-gets-an-old-page.md)). So an independent check tried to refute each verdict.

It looked for a design that ends the case with bounded memory, no reliance on wall clocks and no refused bystander, and for a real client that follows our documents or DynamoDB's and is misled. The designs were only reasoned, unless a test is named. Claims about DynamoDB and the SDKs were checked against their documents and sources.

**One part of D52 fell, and was fixed. Nothing else here is.** Each limit has a passing test of what [the manual](../docs/promises.md#where-the-promises-stop) now says.

| | verdict | what the challenge changed |
|---|---|---|
| [K8](#k8) | stands | the advice, which came too late for a running process |
| [K32](#k32) | stands | it is wider than was said: a stock SDK can meet it, with no delay on the way |
| [D52](#d52) | fell in part | an SDK's count must decide at any date |
| [D124](#d124) | stands | nothing |
| [K20](#k20) | stands | "no stock SDK does" was too strong, which led to [D390](bugs/d390-clones-share-request-ids.md) |
| [K21](#k21) | stands, as a difference from DynamoDB | the advice |
| [K22](#k22) | stands | items can be skipped too |
| [D104](#d104) | stands, as a difference from DynamoDB | simpler advice |
| [K13](#k13) | stands, as a limit by choice | the manual says that the last copy can go after the disks have |
| [D391](#d391) | a limit by choice, and [since fixed](following.md#the-fence) | a source can lose items with no writer |

## K8

*A machine that is restored with its memory passes for the latest.*

| tried | why it doesn't end it |
|---|---|
| Control or a router remembers each node's last stamp | It misses the writes since the last report, and a partition must serve with control down. To wait for the witness on each write makes it a fourth replica that must always be up |
| The hypervisor's generation ID | Linux uses `vmgenid` to reseed its own generator, and doesn't show it to programs. VMClock has a counter that programs can read, but a hypervisor needn't offer it, and restoring a container moves neither. It would be worth adding where it exists |
| Treat a jump of the clock as a reboot | A pause shows the same jump. A paused node would then wait for a dead one, which breaks promise 8, and safety would rest on a wall clock |
| Clients carry a token of their last write | No SDK does, and another client's write would still be lost |

The known issue said to reboot such a machine before Heatsink runs on it. But a snapshot with memory resumes its processes at once. The manual now says to restore only the disks.

## K32

*A retry that is signed over 10 minutes late can apply twice.*

DynamoDB's reference says of `ClientRequestToken` that it is valid for 10 minutes, and that a later request with it is a new one. It has no protection for single writes.

The known issue named an attempt that is both signed late and delayed. The delay isn't needed: a retry that is signed an hour late applies at once, as the new test shows. A stock SDK sends one if its process is frozen between two attempts.

| tried | why it doesn't end it |
|---|---|
| Answer *unknown* to an SDK's retry that has no record | So looks every retry whose first attempt died with a router or a connection. It could never be served, nor learn its result |
| Date the call by its headers | `amz-sdk-request` has a count, a maximum and a `ttl`, which is this attempt's. None dates the first |
| Keep each item's last ID with it | One more write, or a delete, forgets it |
| A Bloom filter of forgotten IDs | It fills up, and then rejects bystanders' new writes |

## D52

*Behind a proxy that hides hang-ups, a throttled write's earlier attempt can still be stored.*

**What fell.** Under an SDK's own ID, the count shows which attempt is the earlier, but it was ignored if that one was dated over 2 s after its retry. That takes no clock being set: SDKs correct a fast clock by the dates of answers. A test on the shard's stage stored such a write.
We built a fix in the leader's memory alone. It passed that test, but still stored the write after a failover, and was dropped for [one that files each retry's denial by its ID](bugs/d51-an-attempt-that-was-given-up.md).

| tried, for the rest | why not |
|---|---|
| Serve no ID again once it has been throttled | A refusal must be retryable |
| Refuse whatever is dated before the newest dropped denial | A hot key would then shut out neighbours whose clocks are slow |
| Keep that date for each key | A table that is over its budget throttles any number of keys, so the room has no bound |

Each breaks a promise. The bound of 65,536 is weaker than it was, since first attempts now leave denials too.

## D124

*A backup can be deleted under a cluster that can't write to the store.*

| tried | why it doesn't end it |
|---|---|
| Withdraw a backup, and delete its files a day later | A longer restore outlasts that, and a full store can't be freed |
| Copy all files first | The copy takes time too |
| Pin the files by reading them | An open file outlasts its deletion in a local folder, but not on S3, nor a node's restart |

The restore gives no wrong answer: its table never opens, and says why. Only a backup that its owner deleted is lost.

## K20

*A strong page is continued for a call that reuses an invocation ID.*

A kept page is already bound to the access key, the table, the ID and the whole body, and goes only to a count above 1. A first attempt under that ID discards it.

| also bind it to | why it doesn't end it |
|---|---|
| A higher count than the refused attempt's | The first call's attempt 1 and the second's attempt 2 can be all that one router sees |
| The connection, or the client's address | A pool or a proxy changes those between true attempts, whose page then starves |
| The signature's date | Each attempt is signed anew |
| No write in the partition since | A busy table's page starves, as it did [when every page was read afresh](bugs/k20-strong-scan-gets-an-old-page.md#the-limit) |

We read how the SDKs for C++, Java and Rust make the ID. Each draws a new one for each call, from a generator in the process. That of C++ survives a `fork`, so two processes can share IDs. For a page that also takes two routers and a half-read refusal. For writes it takes less, and is [D390](bugs/d390-clones-share-request-ids.md).

## K21

*A token that is reused on wholly other items can run a second transaction.*

**Does it contradict the reference**, by which an ID with a different request gets `IdempotentParameterMismatchException`? No. The reference also says that on another item an ID is another write, and a request for another item always differs, so the mismatch can only be meant for the same item. Batches and imports rely on that.

**It does differ from DynamoDB**, which promises the mismatch for any change of parameters. A program can rely on that: it builds a transaction with new keys at each try, under its order's token. It then gets two sets of items here, if a try meets a hot key or a fault. So the manual says to give such transactions an item in common.

| tried | why it doesn't end it |
|---|---|
| A table of the cluster's own for tokens | One partition's fault then stops a share of all transactions, and a hot key's flood loads it. If it is skipped then, the case is back |
| Wait for the claim's next leader | It covers a failover, but not a lost majority, a hot key or another table |

## K22

*boto's resume token repeats items if the data changes.*

botocore's token holds a page's start and `boto_truncate_amount`, which it never sends. We found nothing to add to [the proof](bugs/k22-botos-resume-token-can-repeat-items.md#why-no-store-can-fix-it). A deletion makes it skip an item, which is worse than the repeat that was listed, and the test now shows both.
One part is ours: a limit under 64 changes a page's size. The alternative is a page that the budget can never hold.

## D104

*One hashed token in 70,000 is rejected.*

DynamoDB's reference gives a token no meaning, so a sound program can meet this. It gets a rejection that names the cause, and nothing is written.

| tried | why it doesn't end it |
|---|---|
| Accept dates that are far ahead | Once such an ID is forgotten, it either applies again or bars every true UUIDv7 before its date |
| Spare dates before the partition's first UUIDv7 | Two hashes years apart bar the dates between them |
| Date only `X-Heatsink-Request-Id`, and never a token | That ends it for programs from DynamoDB. But transactions would lose the only cure for K32, and a true UUIDv7 would apply twice in silence. A rare rejection is the lesser harm |

## K13

*A node that missed a split drops its old range, and one piece then has no third copy.*

We first tried to lose a write with one disk. A replica gives way only if its log holds no split that may still need it ([D1](bugs/d1-logged-split-deleted.md)), so two others have all that it had. The new test loses each of those in turn, in both ways of dropping the range, and the write is kept.
With both lost, the store refuses. It is still the node that deletes the last copy, even if the other two had gone first.

| tried | why not |
|---|---|
| Keep the replica until every piece has been sent | It stands in the way of the first piece's snapshot. If that piece needs this node for a majority, it waits for a neighbour, which breaks promise 8 |
| Give way only if the other pieces have leaders | The node doesn't know those pieces, and they can lose their disks a moment later |
| Delete only the snapshot's hashes, and keep the rest | This would end it. But the rest can't stay a replica, whose log covers the whole range. It needs an owner that each later snapshot, removal, full disk and salvage consults, and word from control for pieces that never come |

The third is not built. It adds a second kind of owner to the code in which a mistake loses data with no disk lost, to save an old copy after two have gone.

## D391

*A stopped copy can add an item that has left its source.*

This one could be fixed, but not in a small way.

| tried | cost |
|---|---|
| A resumed copy waits until the stopped run's signatures have expired | Up to 17 minutes more, while the application's writers are stopped |
| A resumed copy deletes its table, and begins again | A kill near the end costs the whole copy |
| The checkpoint lists the keys that are under way | A run in another folder has no checkpoint |
| Leaders serve only the latest run's writes | A new setting on every partition. Following a source's stream will need it, and it ends this too |

The manual forbids writing to the source, but time to live deletes items with no writer. Such an item has expired, and the copy's own time to live deletes it again.
