# D391: a stopped copy can add an item that has left its source

**Found by** reasoning, as [imports were rebuilt](../imports.md).

**What it takes.** `import --from` is killed while a router holds one of its writes. The source loses that item, and the command is run again. Nothing is sent under that write's ID, so it isn't a repeat, and can land until its signature is 15 minutes old.

If it lands before the copy is verified, the command fails and says to start again. Afterwards it can only fill an empty key, since each write is conditional.

**It was a limit** at first. A copy needs a source that isn't written to, and a change that follows the verifying scan is missed in any case. [The challenge](../limits-challenged.md#d391) has the fixes and their costs.

**Fixed** by [the fence at the leaders](../following.md#the-fence), which following a stream needed anyway.

**Test.** `TestAHeldWriteOfAnItemThatLeftTheSourceNeverLands`.
