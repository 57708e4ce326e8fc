package main

import (
	"regexp"
	"slices"
	"strings"
)

// These match the lines of "go test -v" that say whose messages follow, how a test ended, and what it logged.
var (
	speaking = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) +(\S*)`)
	ending   = regexp.MustCompile(`^ *--- (PASS|SKIP|FAIL): (\S+) \(`)
	logged   = regexp.MustCompile(`^ {4,}\S+\.go:\d+: ?(.*)`)
)

// A skip is a test that skipped itself, and the first line of the last message that it logged.
type skip struct{ test, reason string }

// readVerbose returns the tests that skipped themselves, and the output without the messages of those that didn't fail.
func readVerbose(output []byte) (skips []skip, rest []byte) {
	type line struct{ test, text string }
	var lines []line
	var speaker string
	said := map[string]string{} // by each test that has begun and not ended
	inMessage := false
	for text := range strings.Lines(string(output)) {
		if m := speaking.FindStringSubmatch(text); m != nil {
			speaker, inMessage = m[1], false
			said[speaker] += ""
			continue
		}
		// A message can quote another run's output, and is then indented further than any test that is still running.
		if m := ending.FindStringSubmatch(text); m != nil && !(inMessage && strings.HasPrefix(text, "        ")) {
			reason, running := said[m[2]]
			delete(said, m[2])
			inMessage = false
			if running && m[1] == "SKIP" {
				skips = append(skips, skip{m[2], reason})
			}
			if m[1] != "FAIL" {
				lines = slices.DeleteFunc(lines, func(l line) bool { return l.test == m[2] })
				continue
			}
		} else if continues := inMessage && strings.HasPrefix(text, "        "); !continues {
			m := logged.FindStringSubmatch(text)
			if inMessage = m != nil; inMessage {
				said[speaker] = m[1]
			}
		}
		if inMessage {
			lines = append(lines, line{speaker, text})
		} else {
			lines = append(lines, line{"", text}) // which may tell of a crash or a race
		}
	}
	for _, l := range lines {
		rest = append(rest, l.text...)
	}
	return skips, rest
}
