# H303: control could overestimate its free space

Found by reading, and not reproduced. `catalog/room.go` multiplied the free blocks by `f_bsize`. On Linux they are counted in `f_frsize`, and `f_bsize` is the best size for a transfer. The two agree on ext4 and XFS, but a FUSE or virtiofs mount can make the second hundreds of times the first. Control would then take a full disk for a roomy one, and keep no ballast.

It now makes the library call that nodes already use, Pebble's `GetDiskUsage`, which has the right unit for each system.
