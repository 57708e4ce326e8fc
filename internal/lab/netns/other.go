//go:build !linux

package netns

import (
	"context"
	"os"
)

// Inside is never true here.
func Inside() bool { return false }

// Reexec needs Linux.
func Reexec(context.Context) error { return ErrUnavailable }

func unshare() error                   { return ErrUnavailable }
func (namespace) enter() error         { return ErrUnavailable }
func openTUN(string) (*os.File, error) { return nil, ErrUnavailable }
