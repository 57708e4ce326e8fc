//go:build !linux

package disk

func readQuota(string) quota { return noQuota }
