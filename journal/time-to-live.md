# Chores that survive splits: time to live, and counting

The choices here were reasoned and then tested for correctness. None was timed against its alternatives.

## Finding expired items

An index sorted by date would hand us exactly the items that are due. But a split must move no data, so
everything is sorted by hash first.

| option | why not |
|---|---|
| An index by date, under the partition's ID | A split would have to rewrite it, in the middle of the surge that caused the split. |
| A ring of date buckets, each sorted by hash | Every bucket is one more span in every snapshot and deletion, and dates run from seconds to years. |
| No index: walk the items | Simplest, and writes pay nothing. But it reads all the data, over and over, to find a few bytes in each item. |
| **A small entry for each item, by hash** | Chosen. A write pays one more key, and only if it changes the date. |

The partition's state holds the earliest date, so nothing is read or logged until that has come. Then a pass walks
the entries and learns the next earliest. Afterwards it rests 5 ms for each entry that wasn't due. That caps the
wasted reading at about 200 entries a second for each partition, and makes the delay grow with its size: 5 seconds
for a thousand such items, 83 minutes for a million. DynamoDB allows itself days. As there, an expired item can be
read until it is deleted, and deleting it costs no units.

A pass also goes in steps, 50 ms apart, of about 60 small items or one large one, so that it doesn't crowd out clients' writes. Items that expire together therefore
take longer: the last of 6,000 in one partition went 6.2 s after their date.

## Who walks

The leader could walk alone and log a list of keys, for a third of the reading. But each new leader would start
again, so a node's death would set off hundreds of walks. Instead the position is in the replicated state, and a
sweep says only "take a step; a majority of our clocks have reached this time". Each replica takes the same
step when the entry applies, and checks the item itself. So an item that was renewed after the sweep was
proposed is safe, and one wrong clock deletes nothing early.

## Counts after a split

Splitting for size needs each piece's bytes. Counting at the split would make it slow. Dividing by width is
instant and usually close, but it is wrong without limit when one partition key holds most of the data, and writes
would never correct it. So a piece starts with that estimate, and 5 to 10 seconds later begins a *census*: the same
kind of walk, over the items. A write behind the walk corrects its totals; one ahead of it will be met.

The census also files the entries of items that were there before time to live was turned on.

A step is at most about 128 KiB of reading, every 50 ms. A census of a gigabyte therefore takes seven minutes or more,
and starts again if the piece splits meanwhile.

## How we know

Property tests split at random, even in mid-walk, and give each piece a new disk that holds only its own spans.
To test the tests we put eight faults into the state machine. Three went unnoticed at first: a write to
the very item that a census would count next; an entry filed behind a pass, which the census after a split had been
quietly repairing; and a volume of request IDs left behind by a move. Tests now catch each of them.
