package secrets

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
)

// fromRelease01 is the way forward for a cluster whose folders no later release opens.
const fromRelease01 = `Leave that cluster running on 0.1, start a new one, and copy its tables with "heatsink import --from ENDPOINT"`

// adviceOn follows the refusal of another cluster's claim. Release 0.1 wrote the same format as 0.2.
func adviceOn(claim string) string {
	if strings.HasSuffix(claim, "format 1") {
		return ". If release 0.1 wrote it, no later one opens it. " + fromRelease01
	}
	return ""
}

// differsInOneByte recognises a damaged claim of release 0.2, which has one line. Clusters' IDs are random, and never so alike.
func differsInOneByte(text []byte, claim string) bool {
	if len(text) != len(claim) {
		return false
	}
	differences := 0
	for i := range text {
		if text[i] != claim[i] {
			differences++
		}
	}
	return differences == 1
}

// escrowSecret falls back, in a folder from before 0.4, on the only lasting secret that all control processes have and no node has.
func (id identity) escrowSecret() string {
	return cmp.Or(id.EscrowSecret, fmt.Sprintf("%x", sha256.Sum256([]byte("escrow/"+id.ClusterID+"/"+id.AccessKey+"/"+id.SecretKey))))
}
