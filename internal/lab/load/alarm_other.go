//go:build !linux

package load

import "time"

// An alarm sleeps as precisely as the runtime does. What it oversleeps is reported as lag.
type alarm struct{}

func newAlarm() (*alarm, error) { return &alarm{}, nil }

func (*alarm) sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

func (*alarm) close() {}
