//go:build cgo

package main

// With cgo, Pebble's cache and memtables come from malloc. By default glibc gives each thread an arena of its own, and
// what one has freed is of no use to the others. Any thread may read a block, so the cache would take three times its size.
// It also moves memtables into those arenas once one has been freed, and their room is then never given back.

/*
#include <malloc.h>

// It runs before Go starts any thread.
__attribute__((constructor)) static void tuneMalloc(void) {
#if defined(M_ARENA_MAX) && defined(M_MMAP_THRESHOLD)
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"
