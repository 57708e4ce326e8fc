# D351: a second source was called copied and verified, with nothing copied

**Found by** reading the code against DynamoDB's API, in which `TableId` is optional, at `539f7ade`.

**How it showed.** Two stand-ins each had a table `players`, and gave no ID. The second copy, in the same folder, said that an earlier run had finished it, and exited with 0.

**Cause.** The checkpoint knew its source by `TableId` alone, and two empty IDs are equal.

**Fix.** A source without an ID is known by its endpoint, region, ARN and date of creation. Even those can be equal, as when an emulator is started again at the same port. So for such a source, a finished copy is verified again before it is called finished, and an unfinished one is verified at its end in any case.

**Cost.** Running a finished copy of such a source again scans both ends, and fails once the application has written to the table. It still writes nothing.

**Test.** `TestOneSourceNeverPassesForAnother`.
