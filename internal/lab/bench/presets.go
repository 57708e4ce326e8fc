package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// A preset names a set of flags. Several can be combined, and a flag that is given outright wins.
type preset struct{ name, flags, about string }

type presets []preset

var sdkPreset = preset{"sdk", "--game-servers=20", "Game servers: each has one pool of 50 connections for everything, and retries as the AWS SDKs do."}

// help lists them, indented so that kong doesn't wrap the lines.
func (ps presets) help() string {
	text := "Presets, which can be combined:\n\n"
	for _, p := range ps {
		text += fmt.Sprintf("\t%-14s %s\n\t%14s   %s\n", p.name, p.about, "", p.flags)
	}
	return text
}

// apply makes the presets that the command line chooses supply the flags that it leaves out.
func (ps presets) apply(cli *kong.Context) error {
	flags := cli.Flags()
	chosen := cli.FlagValue(flags[slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == "preset" })]).([]string)
	values := map[string]any{}
	for _, name := range chosen {
		i := slices.IndexFunc(ps, func(p preset) bool { return p.name == name })
		if i < 0 {
			return fmt.Errorf("there is no preset %q: --help lists them", name)
		}
		for flag := range strings.FieldsSeq(ps[i].flags) {
			name, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
			values[name] = value
		}
	}
	cli.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		return values[flag.Name], nil
	}))
	return nil
}
