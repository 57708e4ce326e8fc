//go:build !linux

package mark

import "golang.org/x/sys/unix"

const defaultDir = "/tmp"

// machineBoot returns what tells this boot of the machine from others, or nil if a mark can't be believed.
func machineBoot(string) []byte {
	id, err := unix.SysctlRaw("kern.bootsessionuuid")
	if err != nil {
		return nil
	}
	return id
}

func inMemory(string) bool { return false }
