# H30: the tools failed behind a load balancer, and an import could succeed in vain

A tester found the first three, and suspected the last.

| how it showed | cause | fix | test |
|---|---|---|---|
| A router was killed, the balancer answered 502 once, and the import ended. | Any status that no router gives was final. | A 502, 503 or 504 that isn't a router's counts as no answer, and is tried again. Benchmarks and checks still count it as wrong. | `TestACallIsTriedAgainIfALoadBalancerHasLostItsRouter` |
| `--endpoints https://HOST` couldn't connect. | No port was added. | It is the scheme's. | `TestAURLWithoutAPortHasItsSchemes` |
| A second import of the same export wrote nothing, and succeeded. | The checkpoint outlives the import, as it must if the command is to be safe to repeat. | That stays. The command now says so, and how to start again. | `TestAnImportThatHasNothingLeftToWriteSaysHowToStartAgain` |
| An import whose table was made again meanwhile succeeded, with items missing. | It checked the table's ID only as it began. | It checks at the end too. | `TestAnImportFailsIfItsTableWasMadeAgainMeanwhile` |

**Cost.** An import that ends while control is down waits for it.
