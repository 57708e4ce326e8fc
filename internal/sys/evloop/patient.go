package evloop

// Patient returns what so many pieces of work count for in a [Backlog]'s Len, if they can wait a millisecond, as a flood's can.
// Loops that were started for each burst of those would take all the cores, and ordinary requests would then wait for the kernel's scheduler.
func Patient(pieces int) int {
	const perPiece = 16
	return (pieces + perPiece - 1) / perPiece
}
