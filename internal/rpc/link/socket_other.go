//go:build !linux

package link

import "syscall"

// limitRetransmission leaves other systems to their own limits.
func limitRetransmission(string, string, syscall.RawConn) error { return nil }
