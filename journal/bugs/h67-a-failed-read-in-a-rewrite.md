# H67: a failed read in the rewrite of a blob file panicked the node

An independent tester of disks found it.

**How it showed.** One read of a blob file failed while items were being overwritten. The node died with "Release called on a BufferPool with in-use buffers", and no line said that a read had failed.

**Cause.** Pebble 2.1.7's rewriter returns on an error without closing its fetcher. The store already kept wrong checksums from it for that reason, but passed failed reads on.

**Fix.** A failed read of a blob file ends the process before Pebble sees it, and the log names the file and the error.

**Cost.** The node restarts, as it did before.

**Test.** `TestAFailedReadInARewriteEndsTheProcess` fails each such read in turn.
