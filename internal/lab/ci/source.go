package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A source is what a package's files say about its tests. Reading them spares a new test any registration.
type source struct {
	dir      string // from the repository's root
	tests    []string
	mentions map[string][]string // the names that each top-level declaration uses
}

// helpers is the package whose names the tests use as their own.
const helpers = "internal/lab/e2etest"

// readSources returns the packages that have tests.
func readSources() (sources []source, err error) {
	const format = `{{slice .ImportPath (len "heatsink/")}} {{join .GoFiles " "}} {{join .TestGoFiles " "}} {{join .XTestGoFiles " "}}`
	listing, err := exec.Command("go", "list", "-buildvcs=false", "-e", "-f", format, "./...").Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	var shared []*ast.File
	files := map[string][]*ast.File{}
	for line := range strings.Lines(string(listing)) {
		names := strings.Fields(line)
		dir := names[0]
		for _, name := range names[1:] {
			if dir != helpers && !strings.HasSuffix(name, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				return nil, err
			}
			if !strings.HasSuffix(name, "_test.go") {
				shared = append(shared, file)
			} else if files[dir] = append(files[dir], file); len(files[dir]) == 1 {
				sources = append(sources, source{dir: dir})
			}
		}
	}
	for i, s := range sources {
		sources[i].read(slices.Concat(files[s.dir], shared))
	}
	return sources, nil
}

func (s *source) read(files []*ast.File) {
	s.mentions = map[string][]string{}
	for _, file := range files {
		for _, decl := range file.Decls {
			switch decl := decl.(type) {
			case *ast.FuncDecl:
				name := decl.Name.Name
				begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
				if decl.Recv != nil {
					name = "." + name
				} else if name != "TestMain" && slices.ContainsFunc([]string{"Test", "Fuzz", "Example"}, begins) {
					s.tests = append(s.tests, name)
				}
				s.note(name, decl)
			case *ast.GenDecl:
				for _, spec := range decl.Specs {
					if values, ok := spec.(*ast.ValueSpec); ok {
						for _, name := range values.Names {
							s.note(name.Name, values)
						}
					}
				}
			}
		}
	}
}

// note records what a declaration mentions. With no types at hand, x.f may be any method called f. That can only add mentions.
func (s *source) note(name string, declaration ast.Node) {
	ast.Inspect(declaration, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.Ident:
			s.mentions[name] = append(s.mentions[name], n.Name)
		case *ast.BasicLit:
			s.mentions[name] = append(s.mentions[name], n.Value)
		case *ast.SelectorExpr:
			s.mentions[name] = append(s.mentions[name], "."+n.Sel.Name)
			if x, ok := n.X.(*ast.Ident); ok {
				s.mentions[name] = append(s.mentions[name], x.Name+"."+n.Sel.Name)
				if x.Name == filepath.Base(helpers) {
					return true
				}
			}
			s.note(name, n.X)
			return false
		}
		return true
	})
}

// reaches reports whether a declaration mentions one of the targets, itself or through others.
func (s *source) reaches(from string, targets ...string) bool {
	seen := map[string]bool{}
	var visit func(string) bool
	visit = func(name string) bool {
		if seen[name] {
			return false
		}
		seen[name] = true
		return slices.Contains(targets, name) || slices.ContainsFunc(s.mentions[name], visit)
	}
	return visit(from)
}

func (s *source) startsClusters() bool { return s.reaches("TestMain", "clustertest.Main") }

// simulates reports whether the tests would keep any number of cores busy, and so starve those in real time that shared them.
func (s *source) simulates() bool {
	return s.dir == simulation || slices.ContainsFunc(s.tests, func(test string) bool { return s.reaches(test, path.Base(simulation)) })
}

func (s *source) hasFullSize(test string) bool {
	return s.reaches(test, "clustertest.Long", `"HEATSINK_LONG_TESTS"`)
}

func (s *source) playsAMarkedScript(test string) bool {
	return s.reaches(test, "knownbug.FailsSlowly") && s.reaches(test, "verdict.Require")
}

// onlyExplores reports whether a test skips itself unless the slow tests of open bugs are asked for.
func (s *source) onlyExplores(test string) bool {
	return s.reaches(test, "knownbug.FailsSlowly", "knownbug.OnlyWhenExploring")
}
