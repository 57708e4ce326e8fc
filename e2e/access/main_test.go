// Package access tests who may do what, on clusters of real processes: members' roles,
// the rotation of certificates, the limits of access keys, and what is logged of them.
package access

import (
	"testing"

	"heatsink/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
