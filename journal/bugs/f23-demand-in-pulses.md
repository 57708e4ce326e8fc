# F23: a partition whose demand came in pulses never split

**How it showed.** On real processes, hot keys got a third of their room for 36 s, though their partition's mean demand was far over its ceiling.
In the simulation, 100 keys that are written in the same fifth of each second, at three times the ceiling, were served 356 of 1,500 requests a second, by one partition.

**Cause.** A partition splits after 0.55 s over its ceiling, so that [a spike doesn't](../bolder-splits.md). Cool time took that count back at twice the rate, however high the spike had been.
So pulses of under half a second never added up unless they filled two thirds of the time.

**Fix.** A partition has cooled only when it could have caught up. The watch keeps what the partition would still owe had it refused nothing, and forgets no hot time until that is paid ([`heat.go`](../../internal/fairness/split/heat.go)).
So pulses add up just when their mean is over the ceiling, and split it at the second or third. One spike still never does, however high. The debt is capped at 10 s of the ceiling, so spikes further apart stay separate.

The pieces are planned for the pulse's rate and not for the mean, since a ceiling saves up only half a second. The rise of a pulse isn't taken for growth.
The run above is now served in full, by 25 partitions. With pulses of 0.4 s every 1.5 s it went from 186 to 1,467. We did not run it again on real processes.

**Options that were only reasoned.** A mean over several seconds would split for one high spike. Forgetting hot time more slowly would split for pulses that the ceiling can serve.

**Cost.** Half-second spikes every 3 s used never to split, even at 100 times the ceiling, and a test said so. That test now spaces its spikes so that the partition can catch up.

**Tests.** `TestAWatchFiresForPulsesWhoseMeanIsOverTheCeiling` and `TestAPartitionThatIsHotInPulsesSplits`.
