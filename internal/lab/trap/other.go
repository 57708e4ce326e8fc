//go:build !linux || !(amd64 || arm64)

package trap

import "errors"

// Supported returns why traps can't be set here.
func Supported() error { return errors.New("traps need Linux on amd64 or arm64") }

// Set fails, as Supported says.
func (*Trap) Set() error { return Supported() }
