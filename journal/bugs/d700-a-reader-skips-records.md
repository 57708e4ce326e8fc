# D700: a stream's reader can skip records without an error

**Found by** reasoning about [how a history is trimmed](../keeping-a-history.md). Neither case has been run, and neither has a marked test yet.

1. **Dates that are far ahead.** If two of a partition's three clocks are over a day ahead, its rows are dated ahead of its neighbours'. Once those are trimmed, a reader that begins at `TRIM_HORIZON` goes on from the last row that is gone. So it passes over the neighbours' younger records, which are within their retention.
2. **A very slow poll.** A reader that is already past the retention should get `TrimmedDataAccessException`. It can miss the mark that says so, if one poll's answers are over a sixteenth of the retention apart, with a merge between them. That is 225 s at the least.

**It is open.** The first was at first written down as a limit of the promises. But nothing shows that it can't be fixed, and a wall clock may not break a promise. A reader from the oldest record should probably not take a floor from a mark that is later than rows which remain.
