# D1243: `backups --clusters` succeeded with other clusters left out, so needed files seemed free to delete

**Found by** an independent check. A drill's control had lost the store's mount, or a third cluster's manifests were all damaged. The command listed only the drill, and the manual then allowed deleting production's only base.

**Cause.** Control dropped the error so as not to hide its own live tables, and checked the mount only if it had no manifest.

**Fix.** It still lists its own tables, but lists either all clusters or none, and the command fails on none. That needs no new field. Listing the sound clusters beside the error would help more, and would need one.

**Test.** `TestNoClusterIsListedUnlessAllCanBe`.
