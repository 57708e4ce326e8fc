//go:build !linux

package netns

import (
	"context"
	"errors"
	"os"
)

var errUnsupported = errors.New("links can be capped only on Linux")

// Inside is never true here.
func Inside() bool { return false }

// Reexec needs Linux.
func Reexec(context.Context) error { return errUnsupported }

func unshare() error                   { return errUnsupported }
func (namespace) enter() error         { return errUnsupported }
func openTUN(string) (*os.File, error) { return nil, errUnsupported }
