# Cheaper repairs, restores and backfills

In progress.
