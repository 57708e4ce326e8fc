//go:build !linux

package process

import (
	"errors"
	"syscall"
)

func attributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func pinThread([]int) error { return nil }

// PinSelf does nothing here.
func PinSelf([]int) error { return nil }

// CPUs lists the CPUs that this process may use, or none if children can't be pinned.
func CPUs() []int { return nil }

func packetsOf(int, []string) (Activity, error) { return Activity{}, errors.ErrUnsupported }
