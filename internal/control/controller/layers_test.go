package controller

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// typesKnown returns, for each of the package's types, the names that its definition and its methods' signatures use.
func typesKnown(t *testing.T) map[string][]string {
	known := map[string][]string{}
	var note func(owner string, n ast.Node)
	note = func(owner string, n ast.Node) {
		ast.Inspect(n, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.Field: // its own name may be that of a type
				note(owner, n.Type)
				return false
			case *ast.SelectorExpr: // another package's
				return false
			case *ast.Ident:
				known[owner] = append(known[owner], n.Name)
			}
			return true
		})
	}
	paths, _ := filepath.Glob("*.go")
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.TypeSpec:
				note(n.Name.Name, n.Type)
			case *ast.FuncDecl:
				if n.Recv != nil {
					for receiver := range ast.Preorder(n.Recv.List[0].Type) {
						if name, ok := receiver.(*ast.Ident); ok {
							note(name.Name, n.Type)
						}
					}
				}
			}
			return true
		})
	}
	return known
}

func TestEachPartKnowsOnlyThoseBeforeIt(t *testing.T) {
	doc, err := os.ReadFile("doc.go")
	if err != nil {
		t.Fatal(err)
	}
	var parts []string
	for _, match := range regexp.MustCompile(`(?m)^//   - (\w+):`).FindAllStringSubmatch(string(doc), -1) {
		parts = append(parts, match[1])
	}
	parts = append(parts, "Controller")
	known := typesKnown(t)
	for i, part := range parts {
		if known[part] == nil {
			t.Errorf("doc.go lists %s, which isn't a type", part)
		}
		// A type that isn't listed is a part of whoever knows it.
		for own, next := []string{part}, 0; next < len(own); next++ {
			for _, name := range known[own[next]] {
				switch at := slices.Index(parts, name); {
				case at > i:
					t.Errorf("%s knows %s, through %s, though doc.go lists it later", part, name, own[next])
				case at < 0 && !slices.Contains(own, name):
					own = append(own, name)
				}
			}
		}
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Controller]()) {
		if field.Type.Kind() != reflect.Pointer {
			continue
		}
		if part := field.Type.Elem(); part.PkgPath() == reflect.TypeFor[Controller]().PkgPath() && !slices.Contains(parts, part.Name()) {
			t.Errorf("doc.go doesn't list %s", part.Name())
		}
	}
}
