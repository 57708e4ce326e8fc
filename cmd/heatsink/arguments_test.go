package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestAnArgumentThatIsNotUTF8IsRejected(t *testing.T) {
	const variable = "TEST_FOLDER_TO_INIT"
	if folder := os.Getenv(variable); folder != "" {
		os.Args = []string{"heatsink", "init", "--secrets", folder}
		main()
		return
	}
	for folder, rejected := range map[string]bool{"café": false, "caf\xe9": true} {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+t.TempDir()+"/"+folder)
		if said, err := child.CombinedOutput(); (err != nil) != rejected || strings.Contains(string(said), "isn't UTF-8") != rejected {
			t.Errorf("%q: %v: %s", folder, err, said)
		}
	}
}
