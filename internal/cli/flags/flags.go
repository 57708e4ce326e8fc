// Package flags holds the rules that all of Heatsink's command lines share.
package flags

import (
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Once is embedded in the root of a command line. It rejects a flag that takes one value and is given twice.
// The parser would keep the last value, and say nothing.
type Once struct{}

// BeforeReset is called by the parser, before any flag has had an effect.
func (Once) BeforeReset(command *kong.Context) error {
	given := map[*kong.Flag]bool{}
	for _, step := range command.Path {
		if flag := step.Flag; flag != nil && !flag.IsCumulative() {
			if given[flag] {
				return fmt.Errorf("--%s is given twice, and takes only one value", flag.Name)
			}
			given[flag] = true
		}
	}
	return nil
}

// Override adds flags to a command line. Each takes the place of any earlier one of its name.
func Override(argv, flags []string) []string {
	name := func(arg string) string {
		name, _, _ := strings.Cut(arg, "=")
		return name
	}
	isFlag := func(arg string) bool { return strings.HasPrefix(arg, "--") }
	all := slices.Concat(argv, flags)
	var kept []string
	replaced := false
	for i, arg := range all {
		if isFlag(arg) {
			replaced = slices.ContainsFunc(all[max(i+1, len(argv)):], func(later string) bool { return name(later) == name(arg) })
		}
		if !replaced {
			kept = append(kept, arg)
		}
	}
	return kept
}
