// Package controller is what the elected control process knows and decides: tables and their
// partitions, nodes, and access keys.
//
// A Controller is a state machine with one owner, and no goroutines, sockets or clock. Calls
// change its memory at once. Flush then returns the records to commit and the errands to
// send. The owner must commit those records before it sends those errands, or shows anyone
// an answer given before that Flush. So nothing outside ever depends on what a successor,
// opened from the records, wouldn't know; and every errand can be repeated.
//
// What nodes report (leaders, health, load, size) is never written. A successor asks again.
//
// # Terms
//
//   - An errand is an operation for a node, and a record is an entry of the catalog.
//   - A table is settled when it is ACTIVE or gone. Until then it is pursued (lifecycle.go).
//   - A stand-in is a partition that has split, kept in place of pieces not yet heard of (partitions.go).
//   - A directory lists a table's nodes, so that they can lend each other tokens.
//   - Split credit is how many more pieces a partition may make without asking (credit.go).
//   - The news is the log of changes that routers watch, and a cursor is a place in it (news.go).
//   - A controller is warm once the nodes have had time to report to it.
package controller
