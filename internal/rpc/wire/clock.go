package wire

import "slices"

// Latest returns the setting that is in force, or nil if the clock has never been set.
func (r *ClockRecord) Latest() *ClockSetting {
	if n := len(r.GetSettings()); n > 0 {
		return r.Settings[n-1]
	}
	return nil
}

// Number orders records: that of the latest setting, or zero.
func (r *ClockRecord) Number() uint64 { return r.Latest().GetNumber() }

// LeadUs returns how far new timestamps are ahead of their dates.
func (r *ClockRecord) LeadUs() int64 { return 1e6 * r.Latest().GetLeadS() }

// LeadAt returns how many seconds a timestamp is ahead of its date, by some settings that are in order.
func LeadAt(settings []*ClockSetting, timestampUs uint64) int64 {
	for _, s := range slices.Backward(settings) {
		if s.FromUs <= timestampUs {
			return s.LeadS
		}
	}
	return 0
}

// DateOf returns a timestamp's date, in microseconds since 1970.
func (r *ClockRecord) DateOf(timestampUs uint64) uint64 {
	return timestampUs - min(timestampUs, 1e6*uint64(LeadAt(r.GetSettings(), timestampUs)))
}

// TimestampOf returns where the clock reached a date. If it was put back and showed that twice, the later time counts.
func (r *ClockRecord) TimestampOf(dateUs uint64) uint64 {
	nextUs := ^uint64(0)
	for _, s := range slices.Backward(r.GetSettings()) {
		if us := dateUs + 1e6*uint64(s.LeadS); us >= s.FromUs {
			return min(us, nextUs)
		}
		nextUs = s.FromUs
	}
	return min(dateUs, nextUs)
}

// StreamDate is DateOf for the records of a table, whose dates must never fall. So where the clock was put back while the table
// existed, they stand still until it has caught up.
func (r *ClockRecord) StreamDate(table *Table, timestampUs uint64) uint64 {
	var leadUs, leastUs uint64
	for _, s := range r.GetSettings() {
		if s.Number > table.GetClockSetting() {
			if s.FromUs > timestampUs {
				break
			}
			leastUs = max(leastUs, s.FromUs-leadUs)
		}
		leadUs = 1e6 * uint64(s.LeadS)
	}
	return max(timestampUs-min(timestampUs, leadUs), leastUs)
}

// StreamTimestamp returns the first timestamp whose StreamDate is no earlier than a date.
func (r *ClockRecord) StreamTimestamp(table *Table, dateUs uint64) uint64 {
	us := dateUs
	for _, s := range r.GetSettings() {
		if next := dateUs + 1e6*uint64(s.LeadS); s.Number <= table.GetClockSetting() {
			us = next
		} else if us > s.FromUs {
			us = max(next, s.FromUs)
		} else {
			break
		}
	}
	return us
}
