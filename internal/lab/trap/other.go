//go:build !linux || !(amd64 || arm64)

package trap

import (
	"errors"
	"fmt"
)

// Supported returns why traps can't be set here.
func Supported() error {
	return fmt.Errorf("%w: traps need Linux on amd64 or arm64", errors.ErrUnsupported)
}

// Set fails, as Supported says.
func (*Trap) Set() error { return Supported() }
