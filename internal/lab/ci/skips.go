package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const skipsFile = ".ci/skips"

// excuses match the skips that are allowed, written as "part/test: reason".
type excuses []*regexp.Regexp

func parseExcuses(text string) (all excuses, err error) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		tests, reason, _ := strings.Cut(line, ": ")
		excuse, err := regexp.Compile("^(?:" + tests + "): (?:" + reason + ")$")
		if err != nil || reason == "" {
			return nil, fmt.Errorf("%s has a bad line: %q", skipsFile, line)
		}
		all = append(all, excuse)
	}
	return all, nil
}

// check fails for any skip that isn't listed. Otherwise a machine without root, or a clone without history, would pass with little tested.
func (all excuses) check(p *part, skips []skip) error {
	var unlisted []string
	for _, s := range skips {
		line := p.name + "/" + s.test + ": " + s.reason
		if !slices.ContainsFunc(all, func(excuse *regexp.Regexp) bool { return excuse.MatchString(line) }) {
			unlisted = append(unlisted, line)
		}
	}
	if unlisted != nil {
		return fmt.Errorf("%s doesn't allow these skips: %q", skipsFile, unlisted)
	}
	return nil
}
