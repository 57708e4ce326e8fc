package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// telling matches a line that names a failed test, a crash, a race, or a test that was running at a timeout.
	telling = regexp.MustCompile(`^(--- FAIL: |FAIL\s.*failed\]|panic: |fatal error: |WARNING: DATA RACE|\S+ has exited \(|Test\S+ \([0-9hms]+\)$)`)
	// message matches one that a test or a compiler wrote. Package testing prints an error just like a line of the log.
	message = regexp.MustCompile(`^\S+\.go:[0-9:]+ `)
)

// gist returns the cause of a failure. It is repeated at the end of the run, which is all that some hosts keep of a long log.
func gist(output []byte) string {
	const mostOfEach, width = 8, 300
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	var named, said, all []int
	for i := range lines {
		lines[i], all = strings.TrimSpace(lines[i]), append(all, i)
		switch {
		case strings.HasPrefix(lines[i], "BROKEN, "): // a promise, which its first example follows
			named = append(named, i, min(i+1, len(lines)-1))
		case telling.MatchString(lines[i]):
			named = append(named, i)
		case message.MatchString(lines[i]):
			said = append(said, i)
		}
	}
	if named == nil { // a script, which stops at its first error
		said = all
	}
	kept := slices.Concat(named[:min(len(named), mostOfEach)], said[max(0, len(said)-mostOfEach):])
	slices.Sort(kept)
	var text strings.Builder
	for _, i := range slices.Compact(kept) {
		fmt.Fprintf(&text, "\n    %.*s", width, lines[i])
	}
	return text.String()
}
