// Package pagecache advises the kernel's cache of files.
package pagecache

import "golang.org/x/sys/unix"

// Drop asks the kernel to forget an open file's pages, so that the next read goes to the disk.
func Drop(fd uintptr) { DropRange(fd, 0, 0) }

// DropRange is Drop for part of the file.
func DropRange(fd uintptr, offset, length int64) {
	_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED) // it is only advice
}
