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

func TestEveryAlertLinksToItsRunbook(t *testing.T) {
	const file = "deploy/prometheus/alerts.yml"
	pages, rules := read(t, ".md"), strings.Split(read(t, file)[file], "- alert: ")[1:]
	if len(rules) == 0 {
		t.Fatalf("%s has no alerts", file)
	}
	for _, rule := range rules {
		alert, _, _ := strings.Cut(rule, "\n")
		link := strings.Join(matches(`runbook: (\S+)`, rule), " ")
		page, anchor, _ := strings.Cut(link, "#")
		if anchor != strings.ToLower(alert) || !slices.Contains(anchors(pages[page]), anchor) {
			t.Errorf("the runbook of %s is %q, which isn't a section of that name", alert, link)
		}
	}
}

func TestTheExamplesAreFitForProduction(t *testing.T) {
	var systemd string
	for _, file := range read(t, ".env") {
		systemd += file
	}
	for name, example := range map[string]string{"systemd": systemd, "kubernetes": read(t, ".yaml")["deploy/kubernetes/heatsink.yaml"]} {
		setting := func(flag string) string {
			return strings.Join(matches(`(?m)^[^#\n]*HEATSINK_`+flag+`(?:=|: |, value: )"?([^"}\n]+)`, example), " ")
		}
		if setting("PRIVATE_NETWORK") != "" || setting("TLS_CERT") == "" || setting("TLS_KEY") == "" {
			t.Errorf("the routers of the example for %s don't insist on TLS", name)
		}
		if setting("BACKUP_EVERY") == "" || setting("BACKUPS") == "" && !strings.Contains(example, "secretRef: {name: heatsink-backups}") {
			t.Errorf("the example for %s makes no backups", name)
		}
		if controls, ceiling := strings.Count(setting("CONTROL"), ",")+1, setting("CEILING"); controls != 5 || ceiling != "10000" {
			t.Errorf("the example for %s has %d control processes, and a ceiling of %s, which isn't the one that was measured", name, controls, ceiling)
		}
	}
}

func TestTheStepsForKubernetesMakeAllThatTheyUse(t *testing.T) {
	_, steps, _ := strings.Cut(read(t, ".md")["docs/operations.md"], "### Containers and Kubernetes")
	if loop := matches(`(?s)for role in control node router; do(.*?)done`, steps); len(loop) == 1 {
		for _, role := range []string{"control", "node", "router"} {
			steps += strings.ReplaceAll(loop[0], "$role", role)
		}
	}
	made := matches(`kubectl create secret \w+ (\S+)`, steps)
	for _, secret := range matches(`(?:secretName: |secretRef: \{name: )([\w-]+)`, read(t, ".yaml")["deploy/kubernetes/heatsink.yaml"]) {
		if !slices.Contains(made, secret) {
			t.Errorf("no step makes the secret %s", secret)
		}
	}
	exported := matches(`secrets export --secrets secrets \S+ (\S+)`, steps)
	for _, folder := range matches(`--from-file=(\S+)`, steps) {
		if !slices.Contains(exported, folder) {
			t.Errorf("no step makes the folder %s", folder)
		}
	}
}

// K29. A router that starts meanwhile can't serve.
func TestTheExamplesStopNoRouterWhileControlIsDown(t *testing.T) {
	const gauge = "heatsink_router_out_of_touch"
	unit, pods := read(t, ".service")["deploy/systemd/heatsink-router.service"], read(t, ".yaml")["deploy/kubernetes/heatsink.yaml"]
	if stop := strings.Join(matches(`(?m)^ExecStop=(.*)$`, unit), ""); !strings.Contains(stop, gauge+" 1") || !strings.Contains(read(t, ".go")["internal/router/router.go"], `"`+gauge+`"`) {
		t.Errorf("a router's stop runs %q, which doesn't wait on a gauge that routers have", stop)
	}
	if !strings.Contains(pods, "rollingUpdate: {maxUnavailable: 0") || !strings.Contains(pods, "values: [control, router]") {
		t.Error("a rollout or an eviction can stop a router that no other could replace")
	}
}

func TestPrometheusScrapesEveryControlProcess(t *testing.T) {
	const file = "deploy/prometheus/prometheus.yml"
	hosts := matches(`([\d.]+):7000`, read(t, ".env")["deploy/systemd/cluster.env"])
	if len(hosts) == 0 {
		t.Fatal("cluster.env names no control process")
	}
	for _, host := range hosts {
		if !strings.Contains(read(t, file)[file], `"`+host+`:7009"`) {
			t.Errorf("%s lacks %s", file, host)
		}
	}
}
