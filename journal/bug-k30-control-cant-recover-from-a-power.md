# K30: control can't recover from a power cut while its best log is on a full disk

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Other waits for room.** Control can't recover from a power cut while the process with the best log has a full disk. A node can't even delete while another program keeps filling its disk.

One or two faults. Source: `docs/promises.md`.

**It is open.** No fix has been tried. `TestControlRecoversFromAPowerCutThoughItsDiskIsFull` shows control's part: a restart of the catalog makes a new etcd member beside the old one, which takes about 170 MiB.
