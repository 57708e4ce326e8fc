# A blocked log must not stop a process

**The problem.** A router logged that a node was out of reach while it held the dispatcher's lock. If standard error was a full pipe, the router stopped serving. Nodes log on their shards' threads, and control under its lock.

| option (only the last was built) | |
|---|---|
| Move each line out from under its lock | Hundreds of lines, and the next one would bring the bug back. `slog`'s handler also has a lock of its own |
| Make the descriptor non-blocking | The flag is shared with the parent, splits lines, and does nothing for a file on a stalled disk |
| Let each line wait a few milliseconds | A log that is only slow would still slow requests |
| **A bounded queue, written by its own goroutine** | Chosen. It is set up once, in `main` |

The queue holds 1 MiB, then drops lines and later says how many. Whatever ends the process first waits up to 2 s for it.
A panic or a kill can lose the lines of the last moment. Go writes a panic's own text directly, so a process that panics while its log is blocked hangs, and its peers take it for paused.

`TestAClusterServesThroughAFailoverThoughNoLogCanBeWritten` starts every role on a full pipe, and kills a leader.
