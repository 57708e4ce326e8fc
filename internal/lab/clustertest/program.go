package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// ProgramsVariable names the environment variable for a folder of programs that many test processes share.
// What is there is used as it is, so the folder must not outlive a change of the source.
const ProgramsVariable = "HEATSINK_TEST_PROGRAMS"

const mainPackage = "heatsink/cmd/heatsink"

var (
	programs string // the folder, set by Main
	building sync.Mutex
)

// A Build is one way to compile the heatsink program. The zero value is "go build".
type Build struct {
	Name  string   // tells it from other builds
	Flags []string // for go build
	Env   []string
	Raced bool

	commit string // whose source is built, if not the present one
}

// Binary returns the heatsink program, with the race detector if the tests have it.
func Binary(t testing.TB) string {
	t.Helper()
	return Program(t, Build{Raced: Raced()})
}

// Program returns the path of a build, which is made once for all tests that share a folder.
func Program(t testing.TB, b Build) string {
	t.Helper()
	if programs == "" {
		t.Fatal("this package's TestMain must call clustertest.Main")
	}
	building.Lock()
	defer building.Unlock()
	path, err := b.In(programs)
	if err == nil && os.Getenv(ProgramsVariable) == "" {
		err = declareSources()
	}
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// In makes the build in a folder, unless it is there already, and returns its path.
func (b Build) In(folder string) (string, error) {
	path := filepath.Join(folder, fmt.Sprintf("%s.race=%t", b.Name, b.Raced), "heatsink")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	draft := fmt.Sprint(path, ".", os.Getpid()) // another process may be making the same build
	args := append([]string{"build", "-buildvcs=false", fmt.Sprint("-race=", b.Raced), "-o", draft}, b.Flags...)
	build := exec.Command("go", append(args, mainPackage)...)
	build.Env = append(os.Environ(), b.Env...)
	if b.commit != "" {
		build.Dir = draft + ".source"
		defer os.RemoveAll(build.Dir)
		if err := checkOut(b.commit, build.Dir); err != nil {
			return "", err
		}
	}
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building heatsink: %w\n%s", err, out)
	}
	defer os.Remove(draft)
	if err := os.Link(draft, path); err != nil && !os.IsExist(err) { // renaming would replace a program that is running
		return "", err
	}
	return path, nil
}

// declareSources keeps "go test" from reusing an earlier result once the program has changed.
// It knows what a test imports and which files it looks at, but not what a child process compiles.
var declareSources = sync.OnceValue(func() error {
	const format = `{{if and .Module .Module.Main}}{{println .Module.GoMod}}
		{{- range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}
		{{- range .EmbedFiles}}{{$.Dir}}/{{println .}}{{end}}
		{{- println .Dir}}{{end}}`
	out, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f", format, mainPackage).Output()
	if err != nil {
		return fmt.Errorf("listing heatsink's sources: %w", err)
	}
	for path := range strings.Lines(string(out)) {
		if _, err := os.Stat(strings.TrimSuffix(path, "\n")); err != nil {
			return err
		}
	}
	return nil
})
