# H1009: importing one file made control list the whole bucket

**Found by** an independent check. Beside 2,000,000 other objects that took 2,400 pages, and about 600 MB of control's memory.

**Cause.** Control listed the prefix's folder, filtered afterwards, and checked its limit last.

**Fix.** It lists by the prefix, and stops at the limit. The same case takes 5 pages and 3 MB.

**Test.** `TestAnEndlessListOfOddNamesIsReadOnlyAsFarAsIsWanted`.
