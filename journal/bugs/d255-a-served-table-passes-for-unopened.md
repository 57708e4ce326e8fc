# D255: after an old catalog, a table that had served was taken for one that never opened

**Found by** an independent tester of the runbooks, on real processes.

**How it showed.** Control went back to a catalog from before a table, and two of its nodes returned with new disks. The table came back as `CREATING`, so reads were told that it didn't exist, and `backup-all` left it out.
`salvage` refused, and advised deleting the table, which would have destroyed its last whole replica.

**Cause.** Control takes a creation for unfinished if a member's node has no replica. It went by the address, so a new disk counted as a replica that was never made.

**Fix.** Only the member's own store counts, and none does once any replica has items, since an old copy of that store may lack the table too. `salvage` no longer refuses a table for being `CREATING`, which an old catalog may say of any.

**Cost.** A creation that really was cut short, below level 4, and has since lost two disks, now needs a salvage or a deletion like any other table.

**Test.** `TestAServedTableIsNotTakenForUnopened` runs the tester's script.
