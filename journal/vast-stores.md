# Listing a store with a million backups

## The problem

Daily sets of 30,000 tables, kept for 35 days, are a million backups. A bucket lists 1,000 names a call, so at 100 ms that is 105 s, and a call has 15. With a week's, `backup-sets` and both forms of `restore-all` failed after 18 s ([H1003](bugs/h1003-a-week-of-sets-cant-be-restored.md)).

## Sets

A set is shown as incomplete once one of its backups has been deleted ([D343](bugs/d343-a-set-is-complete-without-a-backup.md)), which was found by listing all backups. The options, of which only the last was built:

| option | why not |
|---|---|
| Ask for each member | A million calls |
| Have a deletion leave a mark on its set | It is bounded in any store, but 0.5 has left no such marks, and would go on deleting without them |
| Compare with a listing that is kept in the background | The first call after a disaster has none |
| List the tombstones of the set's date | **Chosen.** Members share their set's date, and every release writes tombstones. As a rule it is one empty page for each set |

With 35 sets and a million names in a stand-in bucket that takes 100 ms to list, each command took 3 s at most. Those sets had one real member each. Reading 35 lists of 30,000 members, 16 at a time, was not timed.

It costs two things. A summary that goes without a tombstone, as by a bucket's rule, is now missed only by the restore. And a folder can't be listed by prefix, so all of `deleted/` is read, though only its names. That gains a file for every backup that expires. A caller waits 2 s for it, and then gets the sets as they were recorded, with a problem that says so. The schedule waits for the answer, since it must not count an incomplete set.

## All backups

`ListBackups` without a table goes by date, and the store by table, so even its first page needs every name. Listing by table would bound each page. But it changes the order, needs a cursor that routers of 0.5 don't send, and gives a team's key empty pages.

So control lists apart from the call, which waits 5 s and then gets a 503 that says why. `heatsink backups` keeps asking. Later pages use the same listing for ten times as long as it took, so listing is a tenth of the whole. If it took over 2 s, first pages use it too, for as long again, and at least 20 s. Control adds its own changes since, so only another cluster's new backups are late.

## Left open

Tombstones are never deleted, and all lie in one folder.
