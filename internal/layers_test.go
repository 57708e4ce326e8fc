package internal

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// mayImport says what each group of packages may import, besides its own. A new package needs no entry here.
// The three roles meet only on the wire, and nothing imports the lab.
var mayImport = map[string][]string{
	"sys":      {},
	"data":     {},
	"rpc":      {"sys", "data", "fairness/queue"},
	"fairness": {"data", "rpc/wire", "rpc/liveness"},
	"backup":   {"sys", "data", "rpc/wire", "rpc/latecopy"},
	"control":  {"sys", "data", "rpc", "fairness", "backup"},
	"node":     {"sys", "data", "rpc", "fairness", "backup", "control/client"},
	"router":   {"sys", "data", "rpc", "fairness", "control/client"},
	"cli":      {"sys", "data", "rpc", "fairness", "backup/bucket", "router", "control/client"},
	"lab":      {"sys", "data", "rpc", "fairness", "backup", "control", "node", "router", "cli"},
}

// pure lists the packages that only decide, in layers. Each may import its own layer and those before it.
// The simulation replays exactly only for as long as they start no goroutine and read no clock.
var pure = [][]string{
	{"sys/invariant", "sys/delta", "sys/level", "data/keyspace", "data/item", "data/index", "data/expr", "node/store", "node/store/cached", "rpc/wire", "rpc/latecopy", "rpc/history"},
	{"fairness/queue", "rpc/liveness", "rpc/outbox", "fairness/admission", "fairness/budget", "fairness/heat", "fairness/share", "fairness/split", "fairness/heatmap", "fairness/traffic", "control/placement"},
	{"node/lineage", "node/merge", "node/replica", "node/incarnation", "node/peers", "node/background", "node/partition", "node/feed"},
	{"node/shard", "node/intake", "router/routing", "router/stream", "control/controller"},
}

var (
	impureImports = []string{"net", "net/http", "os", "syscall", "crypto/rand", "context"}
	impureCalls   = []string{"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker"}
)

func layerOf(pkg string) int {
	return slices.IndexFunc(pure, func(layer []string) bool { return slices.Contains(layer, pkg) })
}

// eachFile visits the source files that aren't generated, tests aside.
func eachFile(t *testing.T, visit func(pkg, path string, file *ast.File)) {
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err == nil && !ast.IsGenerated(file) {
			visit(filepath.ToSlash(filepath.Dir(path)), path, file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func imports(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		path, _ := strconv.Unquote(spec.Path.Value)
		paths = append(paths, path)
	}
	return paths
}

func TestPurePackagesStayPure(t *testing.T) {
	eachFile(t, func(pkg, path string, file *ast.File) {
		layer := layerOf(pkg)
		if layer < 0 {
			return
		}
		for _, imported := range imports(file) {
			ours, inside := strings.CutPrefix(imported, "heatsink/internal/")
			if inside && (layerOf(ours) < 0 || layerOf(ours) > layer) || slices.Contains(impureImports, imported) {
				t.Errorf("%s imports %s", path, imported)
			}
		}
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", path)
			case *ast.SelectorExpr:
				if x, ok := n.X.(*ast.Ident); ok && slices.Contains(impureCalls, x.Name+"."+n.Sel.Name) {
					t.Errorf("%s uses %s.%s", path, x.Name, n.Sel.Name)
				}
			}
			return true
		})
	})
}

// A type with this many methods has more than one job.
// A function that takes it first counts too, since that is a method in all but name.
const tooManyMethods = 60

// oversized has the types that were over that limit when such functions began to count. Their numbers may only fall.
var oversized = map[string]int{
	"control/controller.Controller": 65,
	"lab/sim.world":                 71,
	"node/replica.Leader":           67,
	"node/replica.Replica":          75,
	"router/dynamo.call":            75,
	"router/routing.Router":         60,
}

func TestNoTypeCollectsEveryFeature(t *testing.T) {
	methods, declared := map[string]int{}, map[string]bool{}
	eachFile(t, func(pkg, _ string, file *ast.File) {
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.TypeSpec:
				declared[pkg+"."+n.Name.Name] = true
			case *ast.FuncDecl:
				if first := cmp.Or(n.Recv, n.Type.Params).List; len(first) > 0 {
					methods[pkg+"."+strings.TrimPrefix(types.ExprString(first[0].Type), "*")]++
				}
			}
			return true
		})
	})
	for name := range declared {
		if n := methods[name]; n > max(tooManyMethods-1, oversized[name]) {
			t.Errorf("%s has %d methods, and functions that take it first: give part of its state a type of its own", name, n)
		}
	}
	for name, allowed := range oversized {
		if n := methods[name]; n < allowed {
			t.Errorf("%s is down to %d: lower its number in oversized, or take it out", name, n)
		}
	}
}

func TestEachGroupImportsOnlyWhatItMay(t *testing.T) {
	eachFile(t, func(pkg, path string, file *ast.File) {
		group, _, _ := strings.Cut(pkg, "/")
		allowed, known := mayImport[group]
		if !known {
			t.Errorf("%s is in none of the groups of mayImport", path)
		}
		for _, imported := range imports(file) {
			ours, inside := strings.CutPrefix(imported, "heatsink/internal/")
			within := func(folder string) bool { return strings.HasPrefix(ours+"/", folder+"/") }
			if inside && !within(group) && !slices.ContainsFunc(allowed, within) {
				t.Errorf("%s imports %s", path, imported)
			}
		}
	})
}

// Of the lab, only the benchmark ships. Nothing that traps system calls may reach a production machine.
func TestTheProductionBinaryLinksOnlyTheBenchmark(t *testing.T) {
	out, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "../cmd/heatsink").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, pkg := range []string{"lab/torture", "lab/trap", "lab/sim"} {
		if slices.Contains(strings.Fields(string(out)), "heatsink/internal/"+pkg) {
			t.Errorf("cmd/heatsink links %s", pkg)
		}
	}
}
