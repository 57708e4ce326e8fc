package wire

import "testing"

// The clock was put back by 100 s at 1,000 s, and later forward by 300 s.
var putBackAndForward = &ClockRecord{Settings: []*ClockSetting{{Number: 1, FromUs: 1000e6, LeadS: 100}, {Number: 2, FromUs: 1700e6}}}

func TestATimestampsDateFollowsTheSettingOfItsTime(t *testing.T) {
	for us, want := range map[uint64]uint64{800e6: 800e6, 1000e6: 900e6, 1400e6: 1300e6, 1800e6: 1800e6} {
		if got := putBackAndForward.DateOf(us); got != want || putBackAndForward.TimestampOf(got) != us {
			t.Errorf("%d has the date %d, which has the timestamp %d", us, got, putBackAndForward.TimestampOf(got))
		}
	}
	if none := (*ClockRecord)(nil); none.DateOf(5) != 5 || none.TimestampOf(5) != 5 || none.StreamDate(nil, 5) != 5 || none.StreamTimestamp(nil, 5) != 5 {
		t.Error("a clock that was never set has a lead")
	}
}

func TestAStreamsDatesNeverFallAndNoSeekPassesARecordOfItsDate(t *testing.T) {
	for setting, at1050 := range []uint64{1000e6, 950e6, 1050e6} {
		table, lastUs := &Table{ClockSetting: uint64(setting)}, uint64(0)
		for us := uint64(200e6); us < 2000e6; us += 1e6 {
			dateUs := putBackAndForward.StreamDate(table, us)
			firstUs := putBackAndForward.StreamTimestamp(table, dateUs)
			if dateUs < lastUs || firstUs > us || putBackAndForward.StreamDate(table, firstUs-1) >= dateUs || us == 1050e6 && dateUs != at1050 {
				t.Fatalf("after setting %d, %d has the date %d, after %d, and a seek to that gives %d", setting, us, dateUs, lastUs, firstUs)
			}
			lastUs = dateUs
		}
	}
}
