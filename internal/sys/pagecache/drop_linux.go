// Package pagecache advises the kernel's cache of files.
package pagecache

import "golang.org/x/sys/unix"

// Drop asks the kernel to forget an open file's pages, so that the next read goes to the disk.
func Drop(fd uintptr) {
	_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // it is only advice
}
