# D34: a mapper's `Scan` started again after an empty page

**All that is described here has since been replaced by [one rule for pages](../pages.md).**

Found by an independent check.

**How it showed.** With no fault, and 24 clients scanning one table, 6 of 62 walks through OneTable gave items twice, and 13 of 62 through ElectroDB failed. On a small budget OneTable never got past the first items.

**Cause.** A page that ends without an item has no key to give, and gave only an attribute `heatsink:resume`. We expected applications to pass that back unread. These mappers keep only the table's key attributes, and so sent nothing, or an empty key.

**Fix.** Such a position also has the table's key attributes. Its partition key is 38 digits: a mark that comes from the table's secret, the hash, and a check. Either form is enough.
A real key whose hash lies in the stretch just read was rejected (reasoned): a page that gets only one read would never pass the end of a partition.

The point comes after the mark. At first the key was a whole number, and another check found that JavaScript's SDK made a `BigInt` of it, so that `JSON.stringify` of the position threw.
We then made it all a fraction. A third found that a cursor of `int(key)` became 0, which passed for a real key, and items were skipped silently.

**Cost.** An application that wrote an item under a made-up key, in the same table, would have a `Scan` that ends at that item go on from the wrong place.

**Test.** `TestAScanResumesThoughAMapperKeepsOnlyTheKeyAttributes`.

## What is open

A mapper that both trims the position and rounds a numeric key, as JavaScript's do, gets a `ValidationException`. So does an application that makes an integer of it.
All that comes back is one double, and that can't hold both a hash of 64 bits and a mark that tells it from a real key. These ways round it were only reasoned, and each is worse than the error:

- **A shorter hash.** Rounded up, it skips items. Rounded down, it lies in the partition that was just read, so a page that gets only one read never moves on. And the bits for the hash come out of the mark: a real key that passed for a made-up one would send its `Scan` to the wrong place.
- **A tiny fraction**, whose exponent holds more bits. That is the form that `int(key)` turned into 0, which skipped items silently.
- **Refusing a page that has no item.** A table with more empty partitions in a row than one call can pay for could then never be scanned, by any client.
- **Keeping the position in a router.** The next call may go to another, or come days later.

`TestAScanGoesOnThoughAMapperRoundsAMadeUpKey` is marked as expected to fail.
