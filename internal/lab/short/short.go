// Package short keeps "go test -short" quick, and within the means of a machine that has two cores and only Go.
// The set-ups of clusters and simulations use it, so a new test that goes through one of them needs no care.
package short

import (
	"flag"
	"strings"
	"testing"
)

// Only has -short run just the named tests of a package, unless -run chooses others. It is for TestMain.
func Only(tests ...string) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testing.Short() && run.String() == "" {
		_ = run.Set("^(" + strings.Join(tests, "|") + ")$") // which takes any text
	}
}

// Skip ends a slow test under -short.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is too slow for -short")
	}
}
