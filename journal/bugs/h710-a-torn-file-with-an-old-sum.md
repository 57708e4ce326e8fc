# H710: two power cuts in a row could make a node set a sound store aside

**How it showed.** `TestAPowerCutAtAnyCallLosesOnlyASuffixOfTheHistory` failed once: "cut 117, before call 21 on 000011.blob: step 5 was synced, and it opened at -1". Thousands of further runs passed, and so did runs that cut the power several times at each call.

**Cause.** The number gave it away. That blob file is synced at about the 95th call. But every 100th cut is cut again during its recovery, whose 17th call syncs a blob file. So the 100th cut had fallen just after the file's [sum](k10-a-node-doesnt-notice-a-data.md) was recorded, and before its folder was synced. The sum survived, and the file didn't. The recovery wrote the same values under the same name, and the second cut tore them. The next start found a file of the recorded size with another sum, and took the store for damaged, though nothing referred to that file.

Nothing wrong was served, and the store was kept aside. But the node would have been refilled for no reason, and three such nodes would have needed a salvage.

**Fix.** A start that finds sums of files that are gone writes the ledger afresh, and syncs its folder, before Pebble can use a name again.

**Test.** `TestAFileThatASecondPowerCutTearsIsNotTakenForItsNamesake` makes both cuts, and fails without the fix.
