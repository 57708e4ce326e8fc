package fdtable

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheTableGrowsAndNoFileStaysOpen(t *testing.T) {
	const files = 1000 // under the lowest limit in common use
	before, _ := os.ReadDir("/proc/self/fd")
	Reserve(files)
	after, _ := os.ReadDir("/proc/self/fd")
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, _ := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if size < files || len(after) != len(before) {
		t.Errorf("the table has room for %d files; %d were open, and %d are", size, len(before), len(after))
	}
}
