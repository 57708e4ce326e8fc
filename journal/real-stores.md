# What backups assumed of a store

**The problem.** In a bucket that refuses to replace or delete objects, as Google's and Cloudflare's do under a retention rule, no backup ever became available. Operators turn that on against ransomware. Publishing deleted the marker `writing`, failed, and then failed at every retry to put the summary again.

**The decision.** Making a backup only adds objects.

- A put that the store refuses has succeeded if the object is there with the same bytes. That is in the S3 client, and not in the archive, because a file in a folder can be visible and not yet durable. It also covers the SDK's own retry after a lost answer.
- Tidying after a backup is no part of making it. What stays goes when the backup does.

| also weighed | why not |
|---|---|
| A flag for write-once buckets | The default would stay broken, and the rule can be turned on later. |
| Conditional puts | Not every store has them, and a retry still has to learn whose object is there. |
| No marker | It is how a node notices a folder that isn't shared. |

## Deleting, which was worse

Reading on, we found that one refused deletion stops all later backups. Control works on one set at a time, and never gave a deletion up. With `--backup-keep` shorter than the bucket's retention, the first expired set would have been the last event.

A deletion that has got nowhere for ten minutes now ends, if the store answers reads. The set stays listed, and a schedule comes back to it. Two more things followed:

- A set is marked as being deleted by replacing its summary, which starts that object's retention afresh. So it is marked only once, and its summary goes one retention later.
- That summary would then be the oldest expired set, and stand in the way of all others. So such sets come last.

We first planned to probe with a spare object before beginning. That gives a quicker error, but not for sets that were made earlier, and it would still have needed both rules. A single backup's refused deletion is still tried for ever. It takes only its own place among its key's jobs.

## The other assumptions

Checked against what the stores document. Only MinIO and our stand-ins were run.

| assumed | found | done |
|---|---|---|
| `USED` can be written for every backup | Google's and Cloudflare's stores take about one write a second to a name, and a bucket with versions would keep 30,000 a night | It is written once |
| `USED` stays | **Our first fix broke this.** Written once, it is the first thing that a bucket's own expiry removes, and control would then have taken the bucket for an empty mount | Any backup's summary shows the same, and the next backup puts it back |
| An absent object is "no such key" | S3 says "denied" without the right to list | Documented. "Denied" is never taken for absence |
| Deleting frees room | Not with versions | Documented |
| An object can be read at once | Not from an archive tier | Documented. It is an error, and never taken for damage |
| MD5 is accepted, and any prefix can be listed | Not in S3's directory buckets | Documented as not supported |
