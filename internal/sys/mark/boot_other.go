//go:build !linux

package mark

import (
	"os"

	"golang.org/x/sys/unix"
)

const defaultDir = "/tmp"

// machineBoot returns what tells this boot of the machine from others, or nil if a mark can't be believed.
func machineBoot(*os.File) []byte {
	id, err := unix.SysctlRaw("kern.bootsessionuuid")
	if err != nil {
		return nil
	}
	return id
}
