// Package version says which build of Heatsink this is.
package version

import (
	"runtime/debug"
	"sync"
)

// release is set by the linker: -ldflags "-X heatsink/internal/sys/version.release=v1.2.3".
var release string

// String returns the release's name, or else what Go made of the commit that was built, or else "devel".
var String = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
})
