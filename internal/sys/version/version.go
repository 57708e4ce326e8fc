// Package version says which build of Heatsink this is.
package version

import (
	"fmt"
	"runtime/debug"
	"sync"
)

// Number is the release that this source is, or leads to.
const Number = "0.6.0"

// release is set by the linker: -ldflags "-X heatsink/internal/sys/version.release=1.2.3".
var release string

// String returns the release's name. Any other build gives Number and its commit, such as 0.6.0+1a2b3c4d.
var String = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	build := map[string]string{"vcs.revision": "devel"}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			build[setting.Key] = setting.Value
		}
	}
	name := fmt.Sprintf("%s+%.8s", Number, build["vcs.revision"])
	if build["vcs.modified"] == "true" {
		name += ".modified"
	}
	return name
})
