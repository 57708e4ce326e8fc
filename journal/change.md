# The shape of a change

**Problem.** A `Change` is what a leader logs when an item changes. It held the new row, the old size and two dates of expiry.
Four features need more of it: local indexes, the log that will feed global indexes, combined writes and transactions.
It was also built in three places (a write, an expiry and a restore), and a review found that the last two would have left an index wrong.

**Decision.** Two rules, and one new field.

1. *A change follows from the item before and after, and from nothing else.* One function, `layout.change(key, old, next)`, makes it.
   It knows nothing of the request, its ID or its result, which stay in the command around it.
2. *Applying a change reads nothing and needs no schema.* The leader logs the keys to delete and to set. `replace` is the only code that applies one.

The new field is `entries`: for each index whose entry changes, the old key and size, and the new key and row.
An entry that projects the whole item has no row of its own, and means the item's. So a 100 KB item in five such indexes is logged once, not six times.

## How the other three will use it

The rows for transactions and Streams were only reasoned. Transactions were then [built](transactions.md) with only the row in the lock.

| feature | what it does with a change | what it must add |
|---|---|---|
| Combined writes | Evaluates each write on the last one's row, and logs `change(first old, last row)`. Entries that moved and moved back vanish by rule 1 | A command with several results. Each write's price comes from its own change, which isn't logged |
| Transactions | Prepares by storing the change in the item's lock, and commits by passing it to `replace`. By rule 2 a commit needs no evaluation and can't fail | A lock must keep the item still, expiry included. A change of the layout (time to live, or a new global index) must wait for the locks, or make their changes again from their rows |
| Global indexes ([built](feeding-indexes.md)) | Their entries are a second list, `global_entries`, which `replace` files in a log of changes | A sequence number, which `replace` draws from the state, so it isn't logged |
| Streams | That log again | The old row, as a field that is set only while a stream wants it |

## Options that lost

| option | why not |
|---|---|
| Log the old row, and let each replica work out the entries | It is the smallest message, and would serve Streams as it is. But it doubles the log of every indexed table. Three replicas would parse both items on the shard's thread, and every release would have to project in exactly the same way for ever |
| Let `replace` read the old row | A disk read on the shard's thread, on every replica. Moving that read out was the point of [execution](execution.md) |
| Keep the entries' keys in the item's row | It changes the stored format of items, and saves nothing: the leader has the old item anyway |
| Log plain sets and deletes | They can't be priced or counted, combined, or told apart for an outbox |

A restore is the one exception to rule 2. Its command holds items as the backup has them, and each replica calls `layout.change` with no old item.
A load that is repeated brings the same items, so it sets the same entries.

**A trap.** A successful write's result used to be empty unless it returned an item, and the record that stops a batch's late attempts relied on that.
The result now says what each index cost, so that code looks at the status instead.
