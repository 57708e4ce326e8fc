# D1482: a gzipped file among plain ones gave a wrong count of errors

**Found by** an independent check.

**Cause.** Its bytes were cut at line feeds, and each piece was counted as one wrong item.

**Fix.** A file that begins as gzip or Zstandard does, after any decompression, fails the import with `S3ObjectError`. An import of nothing but such files used to end with `NoValidItems`.

**Test.** `TestAFileThatIsStillCompressedFails`.
