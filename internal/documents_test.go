package internal

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

// read returns the files that end so, by their paths in the repository.
func read(t *testing.T, suffix string) map[string]string {
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules"):
			return fs.SkipDir
		case strings.HasSuffix(name, suffix):
			var text []byte
			text, err = fs.ReadFile(repository, name)
			files[name] = string(text)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// matches returns what the pattern's one group matches, each time.
func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// anchors names a page's headings as GitHub does.
func anchors(page string) (names []string) {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range matches(`(?m)^#+ (.*)$`, page) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return names
}

func TestLinksLeadSomewhere(t *testing.T) {
	pages := read(t, ".md")
	for name, page := range pages {
		for _, link := range matches(`\]\(([^):\s]+)\)`, page) {
			target, anchor, _ := strings.Cut(link, "#")
			if target == "" {
				target = path.Base(name)
			}
			target = path.Join(path.Dir(name), target)
			if _, err := fs.Stat(repository, target); err != nil || anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s, which isn't there", name, link)
			}
		}
	}
}

// The journal is a record, so it may name tests that are gone.
func TestTheTestsThatDocumentsNameExist(t *testing.T) {
	var tests []string
	for _, source := range read(t, "_test.go") {
		tests = append(tests, matches(`(?m)^func (\w+)`, source)...)
	}
	for name, page := range read(t, ".md") {
		for _, test := range matches("`((?:Test|Benchmark)[A-Z]\\w+)`", page) {
			if !strings.HasPrefix(name, "journal/") && !slices.Contains(tests, test) {
				t.Errorf("%s names %s, which isn't there", name, test)
			}
		}
	}
}
