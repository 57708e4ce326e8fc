# H170: `trust-disks` missed a node that was still opening its store

**Found by** a developer, whose torture failed on starved cores.

**How it showed.** The command came 3 s after a power cut's restart. If the node that it named wasn't listening yet, it failed. If another wasn't, it succeeded, and that one went on waiting.

**Cause.** A node listens only once its replicas are loaded, and until then it looks like one that is down. The command asked it once.

**Fix.** With `--yes`, it tells those that answer at once, and goes on asking the rest for up to 30 s in two cases (`mayBeStarting`). Nobody has answered, and the connection was refused. Or two nodes are silent, or two control processes beside one that waits. At first a node had to be waiting too, but an independent tester saw that one with its mark never is.
One silent process alone is no reason to wait: if it is starting, all its peers are there for it to ask.

Listening sooner was rejected, since a refused connection is how peers learn at once that a leader is gone.

**Cost.** The command takes 30 s to end if two nodes really are down, or to fail at a wrong port. A store that takes longer to open needs the command again.

**Tests.** `TestTrustDisksWaitsForAProcessThatIsStillOpeningItsStore` and `TestTrustDisksFailsAtOnceWithTheWrongSecrets`.
