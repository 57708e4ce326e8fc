package internal

import (
	"slices"
	"strings"
	"testing"
)

// Under ProtectSystem=strict a service can write only to the folders that its unit names.
func TestTheSystemdUnitsCanWriteTheDocumentedBackupFolder(t *testing.T) {
	folder, units := matches("`file://(/[^`]+)`", read(t, ".md")["docs/backups.md"])[0], read(t, ".service")
	for _, name := range []string{"deploy/systemd/heatsink-control.service", "deploy/systemd/heatsink-node.service"} {
		writable := strings.Fields(strings.Join(matches(`(?m)^ReadWritePaths=(.*)$`, units[name]), " "))
		for _, state := range matches(`(?m)^StateDirectory=(.*)$`, units[name]) {
			writable = append(writable, "/var/lib/"+state)
		}
		holdsFolder := func(path string) bool { return strings.HasPrefix(folder+"/", strings.TrimPrefix(path, "-")+"/") }
		if strings.Contains(units[name], "\nProtectSystem=strict\n") && !slices.ContainsFunc(writable, holdsFolder) {
			t.Errorf("%s can write to %v, and not to %s", name, writable, folder)
		}
	}
}
