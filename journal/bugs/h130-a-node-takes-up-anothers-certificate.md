# H130: a running node takes up another's certificate, and is cut off when a rotation ends

**Found by** an independent tester of refusals, at `c780d16c`. The fix of K25 made it possible.

**How it showed.** At each step of a rotation, every node was given a certificate for the first, as by an `rsync` that isn't edited for each host. All showed the new revision, which is all that the guide says to wait for, and stayed ready. After `finish`, writes were `unreachable`. `status --check` did fail from the first step.

**Cause**, from reading. `MayAdvertise` is asked only as a node starts, and not when it reloads its secrets.

**Script.** `experiments/refusals/own_certificates.py --mixed-up` (at `539f7ade`). It showed in 2 runs of 2, and not without that flag.

**Fix.** A running node takes up no certificate that names another address.

**Cost.** None that we know of.

**Test.** `TestARunningNodeDoesNotTakeUpAnothersCertificate`. The bug no longer showed in one run at `1ddea6fe`.
