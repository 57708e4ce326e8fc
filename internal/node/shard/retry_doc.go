package shard

// # How retries are kept safe
//
// This is the whole protocol behind two promises: a write takes effect at most once, and an answer that says "no effect" is true.
// docs/retries.md has what clients need to know, and the table atop router/dynamo/noeffect.go says what each answer needs.
//
// One write can exist as several attempts: an SDK's retries, a proxy's repeats, or a copy that someone captured. They can go
// through different routers, and arrive in any order, minutes apart. The application sees only the answer to the last attempt
// that it waited for.
//
// For example, attempt 1 sits in a paused router. The SDK gives up on it and sends attempt 2, which is throttled. The application
// tells its player that the purchase failed. Then the router wakes, and sends attempt 1.
//
// Every attempt carries the same request ID, so the leader of the item's partition can tie them together. It keeps three kinds of
// record under that ID. All three go through the replicated log and are filed under the item's hash, so they survive failovers,
// moves, splits and merges.
//
//   - A result says that the write was decided, and holds its answer. It is in the write's own log entry, and is kept for 26 to
//     52 minutes.
//   - A denial says that no attempt has taken effect, and that no earlier one will. It is written before a write is throttled,
//     and kept for the partition's next 65,536 denials, or 41 minutes if that is sooner.
//   - A bar says the same for an answer that nobody retries. It is written before a batch or transaction is rejected, or an item
//     is returned unprocessed, and is kept as long as a result.
//
// # What an attempt tells of itself
//
//   - Its ID: a transaction's ClientRequestToken, or else X-Heatsink-Request-Id, or else the SDK's amz-sdk-invocation-id. A
//     transaction whose token and X-Heatsink-Request-Id differ is rejected.
//   - Its date, from its signature, to the second and by the client's clock. Routers accept dates up to 15 minutes from the
//     cluster's time.
//   - Its count, from amz-sdk-request: attempt=2. An SDK takes a new ID for each call, so under that ID the count orders all
//     attempts. Under an application's own ID or a token, each new call counts from 1 again, so dates must do the ordering.
//
// # Results
//
// Before a leader evaluates a write, it looks for a result under the write's key and ID (dedup.go). If there is one, it answers
// with that. Results go into one of two volumes, which are ranges of keys on the disk. The older volume is dropped whole, so no
// result is ever deleted by itself.
//
// # Denials
//
// Unless a ban covers it, throttling a write takes these steps, whether the router sheds it or the leader refuses it:
//
//  1. The router decodes only the key, and asks the leader whether it has seen the ID. This is an inquiry (routing/inquiry.go).
//     Those for one node leave together, once a millisecond, or less often if the node is slow to answer or gets too many
//     (routing/inquiry_ration.go). They cost no budget.
//  2. The leader looks among the writes that it has received and not yet answered, and then among its results (retry_inquiry.go).
//     If it finds the ID, the router sends the write again, and it gets the first result.
//  3. Otherwise the leader logs a denial: 8 bytes of the ID's hash, the attempt's count and its date, and under an application's
//     own ID or a token, which of its SDK's calls it belongs to (retry_denials.go). They share an entry, which leaves with the
//     partition's next write, or once it has eight of them, or after 15 ms. Committing that entry also proves that the leader
//     had not been replaced.
//  4. The router answers "throttled".
//
// If the leader can't be reached, can't log, or is asked too much, the answer is a 503, which promises nothing about other attempts.
//
// A router also inquires when a hot key's write was lost with one leader, and the next refuses it. The denial stops the lost try
// like any abandoned attempt, so the refusal can be passed on. Until it has that denial, the write's outcome is unknown.
//
// A denial must stop earlier attempts, and yet let the next retry through. One rule decides that, from what was logged
// (wire/denial.go). An attempt is served only if it shows itself to be later than every throttled one:
//
//   - Under an SDK's ID, by a higher count at any date, or by a later date with an equal count.
//   - Under an application's own ID or a token, by a later date, or in the same second by a higher count of the same SDK call.
//     Under a token it must also have no lower count than one that was throttled in its last 2 s, since SDKs set their clocks back.
//   - Unless an SDK's ID has a higher count, it must also have reached its router after the denial was made.
//
// Separately, a router sends a write only while its client is still connected, and the leader has it check again if a denial may
// have come since (retry_unseen.go). That stops an abandoned attempt whatever its date.
//
// A leader caches its latest denials in memory. It reads those on the disk only for an attempt that one which it doesn't
// remember could stop, as after a failover. retry_property_test.go checks that every leader gives the log's verdict.
//
// # Bans
//
// A ban denies most of a hot item's writes ahead of time, so that routers needn't ask. Each write draws a lot from its key and ID.
// Once a second the leader logs a term: the lots from L on, and the dates up to D, until the end of that second (retry_banning.go).
// When that has been applied, it looks up the results in those lots, and sends routers the term and that list (heat/ban_board.go).
// A router throttles a write unasked if a running term covers its lot and date, and it isn't listed. That is true because:
//
//   - From a term's proposal until its end, no write in its lots is logged, whatever its date or count (retry_bans.go). So the
//     list stays complete for as long as each term begins before the last has ended. Lots that have been open are searched again.
//   - A router's term ends first. It goes by the router's monotonic clock, and the leader's by the partition's, which never leads.
//   - Afterwards the term is a denial of every first attempt in its lots, dated D and made at its end. It is kept for 41 minutes.
//
// So an SDK's retry under the SDK's ID must still be asked about, since its denial has to stop the earlier attempts at any date.
// Transactions' steps pass a ban, and are never throttled unasked.
//
// All attempts of a call draw the same lot. A router therefore sends on a write that has kept coming for 5 s, and the leader
// paroles it: later terms list it, and let it through. If too many plead, or the item's room goes unused, the ban is lifted.
// A write that only a past term stops, by its date, is paroled without a plea.
//
// A slow clock's new write looks like a late copy. So no ban is made while routers report such a clock among the table's clients.
//
// # Bars
//
// A client sends a batch's unprocessed items again under a new ID, and never retries a rejection. So those answers must hold for
// good, and a denial is too easily dropped. The router has each item's leader log a bar (bar.go), which is stored like a result.
//
// Under an SDK's ID, a bar stops attempts of any date. Under an application's own ID or a token, it stops those signed up to its
// date, and batches that are as large. If the leader has a result instead, the router answers with that.
//
// A transaction commits on all its items or on none, so bars on four items of each table are enough. A leader logs 256 bars a
// second for calls that have paid for no item, and beyond that those calls get a 503.
//
// A transaction whose token is claimed by another bars its own digest at one of its items, so the token's owner is still served.
//
// # Obstacles
//
// An obstacle is a reason for a rejection that another attempt may not meet: a missing table, an item that doesn't fit its
// table's keys, a revoked or denied access key, a signature's date, or an ID that this router won't take. There is no item to
// hold a bar, and Heatsink keeps no other record of it (obstacles.go). So an SDK's retry that meets one is unknown. A transaction
// that also names a sound table is an exception: a result there is its answer, and a bar there rules out every attempt.
//
// # Late copies
//
// A copy can arrive after its result has been dropped, or after its table has been replaced. Then only the dates that the client
// signed give it away (package latecopy).
//
//   - If its result was dropped, the partition remembers when the dropped writes were signed, and rejects an unknown ID that was
//     signed within 10 minutes of those. By then such a signature has normally expired.
//   - If it is also signed anew, nothing stops it, unless its ID is a UUIDv7. That has a date of its own, and is rejected once it
//     may have been forgotten.
//   - If its table was deleted and made again, the old table lists its recent writes for control, and routers refuse those in the
//     new one. If there are too many to list, they refuse the old table's dates.
//   - If its table was restored, the backup holds the results, so it gets its first answer. A table that is restored without them
//     refuses writes for 25 minutes: 15 for a client's fast clock, and 10 for its retries.
//
// docs/promises.md lists the cases that remain. The designs that lost are in journal/request-ids.md,
// journal/checking-every-throttle.md, journal/bans.md, and the pages of bugs D51 and D96.
