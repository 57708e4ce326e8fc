# F95: commands are told that their secret is wrong behind a proxy that serves SDKs

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** nginx listened on port 80, with `proxy_set_header Host $host`. It served boto3, but `heatsink tables --endpoints http://127.0.0.1` was told that its signature didn't match. By reading, port 443 is the same.

**Cause**, from reading. `client.New` adds the default port to the address, and that is signed as the `Host`. SDKs leave it out, and nginx's `$host` drops it.

**Script.** `experiments/sdks/command_signs_the_default_port.py` (at `539f7ade`). It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** The client leaves the default port out of `Host`, as SDKs do.

**Cost.** None.

**Test.** `TestTheDefaultPortIsNotSigned`.
