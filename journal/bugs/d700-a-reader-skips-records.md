# D700: a stream's reader can skip records without an error

**Found by** reasoning about [how a history is trimmed](../keeping-a-history.md).

1. **Dates that are far ahead.** If two of a partition's three clocks are over a day ahead, its rows are dated ahead of its neighbours'. Once those are trimmed, a reader that begins at `TRIM_HORIZON` goes on from the last row that is gone. So it passes over the neighbours' younger records, which are within their retention.
2. **A very slow poll.** A reader that is already past the retention should get `TrimmedDataAccessException`. It can miss the mark that says so, if one poll's answers are over a sixteenth of the retention apart, with a merge between them. That is 225 s at the least.

The first was at first written down as a limit of the promises. But a wall clock may not break a promise, and both had been answered with a length of time: a day's wait, and a sixteenth of the retention.

## The fix

Each trim takes a timestamp from its partition's clock, which splits copy and merges keep. Every answer gives that, the clock, and the timestamp up to which its rows are past the retention.

- If one answer knows of a trim after the reader's position, and another's clock is before that trim, the poll raises all clocks to it and starts again. All answers then lie after it, so one of them has the mark.
- A reader from the oldest begins at the last mark, or before the first row that is within the retention if that is earlier. Its iterator then holds the last trim's timestamp. Marks are no error for it until a further trim is made.

Both waits are deleted, and rows no longer depend on dates at all. They stay one volume's span longer, an eighth of the retention, so that with right clocks a reader still begins at the last mark. Otherwise a consumer that resumes from one of its first sequence numbers would often be told, truly, that a later record is gone.

| option | why not |
|---|---|
| Rows wait for their dates, however long | Half a year of rows fills the disks. And a neighbour whose clocks are behind is hidden just the same. |
| The reader gets an error while young rows lie before a mark | They could then never be read. |
| The iterator forgives marks up to a position | A neighbour's later trims lie before that position too, and would pass unseen. |
| Marks are never dropped | Hot keys split partitions at ever new hashes, and a read seeks once for each home. |
| Strong reads, and the poll's deadline | It would still rest on a length of time. |

**Tests.** `TestNoRecordIsSkippedUnlessThatIsSaid` now has clocks that jump and trims that drop marks, and `TestAMarkIsNotMissedOnBothSidesOfAMerge` is the second case. Each fails with its half of the fix taken out. The simulation's readers may now pass over rows that were gone before their first page, and its last check no longer exempts tables that were dated ahead.
