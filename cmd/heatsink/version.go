package main

import (
	"fmt"
	"runtime"

	"heatsink/internal/rpc/link"
	"heatsink/internal/sys/version"
)

type versionCmd struct{}

func (versionCmd) Run() error {
	_, err := fmt.Printf("heatsink %s (wire format %d, %s, %s/%s)\n", version.String(), link.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}
