package cluster

import (
	"os"
	"path/filepath"
	"strconv"
)

// A cluster that has stopped holds no socket, but needs the same ports when it resumes. So for each block
// it leaves a symbolic link to its layout in the user's cache folder, and other clusters choose other blocks
// for as long as that leads somewhere. Removing the cluster's folder thus frees them.
// This is a courtesy and not a lock: without a cache folder, a cluster takes its chances.

// linkOf returns the path of a block's link.
func linkOf(base int) (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "heatsink", "ports", strconv.Itoa(base)), err
}

// keepFor asks other clusters to leave the block alone while the file exists.
func (p *Ports) keepFor(file string) {
	link, err := linkOf(p.base)
	if err == nil && os.MkdirAll(filepath.Dir(link), 0o700) == nil {
		_ = os.Remove(link)
		_ = os.Symlink(file, link)
	}
}

// kept reports whether a cluster that may resume has asked for the block.
func kept(base int) bool {
	link, err := linkOf(base)
	if err == nil {
		_, err = os.Stat(link)
	}
	return err == nil
}
