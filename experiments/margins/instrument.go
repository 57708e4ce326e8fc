//go:build ignore

// Instrument writes a build overlay in which every comparison that can fail a test notes how close it came.
//
//	go run experiments/margins/instrument.go OUT
package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const helper = `package margin

import ("cmp"; "fmt"; "os"; "reflect"; "sync"; "time")

var (mu sync.Mutex; closest = map[string]float64{})

func number(v any) (float64, bool) {
	r := reflect.ValueOf(v)
	if r.Kind() == reflect.String { return 0, false }
	return r.Convert(reflect.TypeFor[float64]()).Float(), true
}

// note is told of a check that fails as low falls to high.
func note(site string, low, high any) {
	a, ok := number(low)
	b, _ := number(high)
	mu.Lock()
	defer mu.Unlock()
	if old, seen := closest[site]; !ok || seen && old <= a-b { return }
	closest[site] = a - b
	if f, err := os.OpenFile(os.Getenv("MARGINS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o666); err == nil {
		fmt.Fprintln(f, site, a, b)
		f.Close()
	}
}

func LSS[T cmp.Ordered](site string, a, b T) bool { note(site, a, b); return a < b }
func LEQ[T cmp.Ordered](site string, a, b T) bool { note(site, a, b); return a <= b }
func EQL[T cmp.Ordered](site string, a, b T) bool { note(site, a, b); return a == b }
func GTR[T cmp.Ordered](site string, a, b T) bool { note(site, b, a); return a > b }
func GEQ[T cmp.Ordered](site string, a, b T) bool { note(site, b, a); return a >= b }
func After(site string, a, b time.Time) bool      { note(site, b.Sub(a), time.Duration(0)); return a.After(b) }
`

var names = map[token.Token]string{token.LSS: "LSS", token.LEQ: "LEQ", token.EQL: "EQL", token.GTR: "GTR", token.GEQ: "GEQ"}

type edit struct {
	from, to token.Pos
	text     string
}

func fails(body *ast.BlockStmt) bool {
	return slices.ContainsFunc(body.List, func(s ast.Stmt) bool {
		if e, ok := s.(*ast.ExprStmt); ok {
			if call, ok := e.X.(*ast.CallExpr); ok {
				f, ok := call.Fun.(*ast.SelectorExpr)
				return ok && (strings.HasPrefix(f.Sel.Name, "Fatal") || strings.HasPrefix(f.Sel.Name, "Error"))
			}
		}
		return false
	})
}

func edits(files *token.FileSet, e ast.Expr) []edit {
	switch e := ast.Unparen(e).(type) {
	case *ast.BinaryExpr:
		if e.Op == token.LAND || e.Op == token.LOR {
			return append(edits(files, e.X), edits(files, e.Y)...)
		}
		if y, ok := e.Y.(*ast.BasicLit); names[e.Op] != "" && (e.Op != token.EQL || ok && y.Value == "0") {
			return []edit{{e.Pos(), e.Pos(), fmt.Sprintf("margin_.%s(%q, ", names[e.Op], files.Position(e.OpPos))}, {e.X.End(), e.Y.Pos(), ", "}, {e.End(), e.End(), ")"}}
		}
	case *ast.CallExpr:
		if f, ok := e.Fun.(*ast.SelectorExpr); ok && f.Sel.Name == "After" {
			if now, ok := f.X.(*ast.CallExpr); ok && fmt.Sprint(now.Fun) == "&{time Now}" {
				return []edit{{e.Pos(), e.Pos(), fmt.Sprintf("margin_.After(%q, ", files.Position(e.Pos()))}, {f.X.End(), e.Lparen + 1, ", "}}
			}
		}
	}
	return nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	out, overlay := must(filepath.Abs(os.Args[1])), map[string]string{}
	replace := func(path, text string) {
		overlay[path] = filepath.Join(out, strings.ReplaceAll(path, "/", "_"))
		must(0, os.WriteFile(overlay[path], []byte(text), 0o666))
	}
	must(0, os.MkdirAll(out, 0o777))
	replace("internal/margin/margin.go", helper)
	must(0, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if !strings.HasSuffix(path, "_test.go") && !(strings.HasSuffix(filepath.Dir(path), "test") && strings.HasSuffix(path, ".go")) {
			return err
		}
		files, text := token.NewFileSet(), string(must(os.ReadFile(path)))
		file := must(parser.ParseFile(files, path, text, 0))
		all := []edit{{file.Name.End(), file.Name.End(), `; import margin_ "heatsink/internal/margin"`}}
		ast.Inspect(file, func(n ast.Node) bool {
			if s, ok := n.(*ast.IfStmt); ok && fails(s.Body) {
				all = append(all, edits(files, s.Cond)...)
			}
			return true
		})
		slices.SortStableFunc(all, func(a, b edit) int { return int(a.from - b.from) })
		for _, e := range slices.Backward(all) {
			text = text[:files.Position(e.from).Offset] + e.text + text[files.Position(e.to).Offset:]
		}
		if len(all) > 1 {
			replace(path, text)
		}
		return nil
	}))
	must(0, os.WriteFile(filepath.Join(out, "overlay.json"), must(json.Marshal(map[string]any{"Replace": overlay})), 0o666))
}
