package internal

import (
	"slices"
	"strings"
	"testing"
)

const label = `([A-Z]\d+)`

// knownIssues returns the entries of docs/known-issues.md. Each links its labels to the journal, and names its tests.
func knownIssues(t *testing.T) []string {
	const page = "docs/known-issues.md"
	return strings.Split(read(t, page)[page], "\n### ")
}

func labelsOf(issue string) []string { return matches(`\[`+label+`\]\(\.\./journal/`, issue) }

// marks returns the bugs that each test is marked for. Those of the simulation's seeds are under knownSeeds.
func marks(t *testing.T) map[string][]string {
	bugs := map[string][]string{}
	for _, source := range read(t, "_test.go") {
		for _, function := range strings.Split(source, "\nfunc ")[1:] {
			name, _, _ := strings.Cut(function, "(")
			bugs[name] = append(bugs[name], matches(`knownbug\.Fails\w*\(t, "`+label+`",`, function)...)
			bugs["a scenario of "+name] = append(bugs["a scenario of "+name], matches(`OpenBug\("`+label+`"`, function)...)
		}
		for _, seeds := range matches(`(?s)\nvar knownSeeds = (.*?)}\n\n`, source) {
			bugs["knownSeeds"] = matches(`"`+label+`"`, seeds)
		}
	}
	return bugs
}

func TestEveryMarkedBugIsAKnownIssue(t *testing.T) {
	listed := labelsOf(strings.Join(knownIssues(t), "\n"))
	for test, bugs := range marks(t) {
		for _, bug := range bugs {
			if !slices.Contains(listed, bug) {
				t.Errorf("%s is marked for %s, which isn't in docs/known-issues.md", test, bug)
			}
		}
	}
}

func TestTheTestsOfKnownIssuesAreMarked(t *testing.T) {
	marked := marks(t)
	for _, issue := range knownIssues(t) {
		labels := labelsOf(issue)
		for _, test := range matches("`(Test[A-Z]\\w+)`", issue) {
			if !slices.ContainsFunc(marked[test], func(bug string) bool { return slices.Contains(labels, bug) }) {
				t.Errorf("docs/known-issues.md names %s for %v, but it is marked for %v", test, labels, marked[test])
			}
		}
	}
}

// The README names only the worst bugs. Each of those must be open, and any that gives a wrong answer is among them.
func TestTheReadmeNamesOpenBugsAndEveryWrongAnswer(t *testing.T) {
	readme := section(t, "README.md", "Known issues")
	if !strings.Contains(readme, "](docs/known-issues.md)") {
		t.Error("README.md doesn't link to the whole list")
	}
	named, listed := matches(`\b([DFHK]\d+|S\d\d)\b`, readme), labelsOf(strings.Join(knownIssues(t), "\n")) // S3 is no bug
	for _, bug := range named {
		if !slices.Contains(listed, bug) {
			t.Errorf("README.md names %s, which isn't in docs/known-issues.md", bug)
		}
	}
	for _, bug := range labelsOf(section(t, "docs/known-issues.md", "Lost data and wrong answers")) {
		if !slices.Contains(named, bug) {
			t.Errorf("%s loses data or gives a wrong answer, and README.md doesn't name it", bug)
		}
	}
}

func section(t *testing.T, page, heading string) string {
	_, text, found := strings.Cut(read(t, page)[page], "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no section %q", page, heading)
	}
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}
