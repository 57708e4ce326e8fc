package mark

import (
	"os"

	"golang.org/x/sys/unix"
)

const defaultDir = "/dev/shm"

// machineBoot returns what tells this boot of the machine from others, or nil if a mark can't be believed.
func machineBoot(path string) []byte {
	if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil && len(id) > 0 {
		return id
	}
	if inMemory(path) {
		return []byte("in memory") // and so gone after a reboot
	}
	return nil
}

func inMemory(path string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(path, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
