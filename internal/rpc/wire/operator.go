package wire

import "fmt"

// TrustAdvice gives the command that ends a wait for a peer that is down.
func TrustAdvice(secrets, address string) string {
	return fmt.Sprintf("If no process was started on an old copy of its disk, this ends the wait: heatsink trust-disks --secrets %s %s", secrets, address)
}
