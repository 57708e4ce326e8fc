// Package clusterclock is the one clock that dates a cluster's writes. No wall clock can move it by more than 0.5 ms a second.
//
//  1. Each node carries it on its monotonic clock, and through its disk until the machine reboots ([Own]).
//  2. Control has none. Its [Keeper] tells each node between which bounds the median of all theirs lies, and a node that is outside them moves in.
//  3. Only if most nodes have been heard, and none has the clock, does it start from the wall clocks: at founding, or after every machine has rebooted.
//     It starts no earlier than it stopped.
//  4. While most wall clocks are close to its date, it follows them slowly. If they aren't, nobody can tell who is right, and it is disputed. No reboot ends that.
//  5. An operator can then set it. It still only goes forward: a timestamp is an order, and its date is that less a lead of whole seconds.
//
// See journal/one-clock-for-writes.md.
package clusterclock

import "time"

// All are in microseconds.
const (
	ms, second = int64(time.Millisecond / time.Microsecond), int64(time.Second / time.Microsecond)

	// tolerance is how far the wall clocks may be from the clock's date, and still be followed. It is under a second, the least step that a person makes.
	tolerance = 900 * ms
	// followRate is how far the clock follows them in a second.
	followRate = 500
	// mergeRate is how far a node's clock creeps towards the others' in a second. It is above a crystal's error, and below followRate,
	// so that a control process whose own clock runs at a wrong rate can't drag them all along.
	mergeRate = 250
	// longestDelay is the most that a vote or an answer may have taken, and still be used.
	longestDelay = 2 * second
	// nearness is how far outside its bounds a wall clock may be, and still be taken for right when a node first gets the clock.
	nearness = 50 * ms
	// oldDelay stands for the delay of a report of release 0.5, which nothing bounds.
	oldDelay = 250 * ms
)

// beyond returns how far a value must move to lie between two bounds.
func beyond(value, least, most int64) int64 { return min(max(value, least), most) - value }
