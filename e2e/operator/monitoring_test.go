package operator

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// scrape returns the series of every member, without their values.
func (s site) scrape() (series []string) {
	eventually(s.t, func() error {
		series = nil
		for _, m := range s.Members() {
			values, err := m.Scrape(s.t.Context())
			if err != nil {
				return err
			}
			if _, whole := values["heatsink_node_replicas"]; m.Role == cluster.Node && !whole {
				return fmt.Errorf("%s was too busy to say everything", m.Name)
			}
			series = slices.AppendSeq(series, maps.Keys(values))
		}
		return nil
	})
	slices.Sort(series)
	return series
}

func TestTablesKeysAndCallersAddNoSeriesButTheTopTables(t *testing.T) {
	t.Parallel()
	s := start(t, cluster.Config{})
	before := s.scrape()
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprint("table-", i))
	}
	s.create(names...)
	var answer client.Answer
	for i, name := range names {
		for _, call := range []string{"PutItem", fmt.Sprint("NoSuchCall", i)} {
			body := fmt.Appendf(nil, `{"TableName": %q, "Item": {"pk": {"S": %[1]q}}}`, name)
			s.client.Send(client.Request{Target: client.Dynamo + call, Body: body}, &answer)
		}
	}
	s.heat("table-0")
	s.withKey("table-0", "read,admin").run("hot-keys", "table-0")
	all := s.scrape()
	after := slices.DeleteFunc(slices.Clone(all), func(series string) bool { return strings.HasPrefix(series, "heatsink_table_") })
	if most, ofTables := 2*20*7, len(all)-len(after); ofTables > most {
		t.Errorf("%d series name tables", ofTables)
	}
	if !slices.Equal(before, after) {
		added := slices.DeleteFunc(slices.Clone(after), func(series string) bool { return slices.Contains(before, series) })
		t.Errorf("%d series became %d; new are %q", len(before), len(after), added)
	}
}

// promtool's own tests make up their series, so they would pass with a misspelt name.
func TestAlertsAndTheDashboardUseRealSeries(t *testing.T) {
	t.Parallel()
	rules := source(t, "deploy/prometheus/alerts.yml")
	s := start(t, cluster.Config{}, "players")
	s.heat("players")
	s.readAStream()
	s.await("status", "HURTING", "its reads are")
	series := s.scrape()
	dashboard := source(t, "deploy/grafana/heatsink.json")
	check(t, json.Unmarshal([]byte(dashboard), new(object)))
	dashboard = strings.ReplaceAll(dashboard, `\"`, `"`)
	for _, use := range regexp.MustCompile(`(heatsink_\w+)(?:\{(\w+)[=!~]+"([^"]+)"\})?`).FindAllStringSubmatch(rules+dashboard, -1) {
		name, label, values := use[1], use[2], []string{use[3]}
		if !strings.Contains(use[3], "(") {
			values = strings.Split(use[3], "|")
		}
		for _, value := range values {
			pattern := regexp.MustCompile("^" + name + `(\{|$)`)
			if label != "" {
				pattern = regexp.MustCompile(fmt.Sprintf(`^%s\{.*\b%s="(%s)"`, name, label, value))
			}
			if !slices.ContainsFunc(series, pattern.MatchString) {
				t.Errorf("no member has a series like %s", pattern)
			}
		}
	}
}

func TestPromtoolAcceptsTheAlerts(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("no promtool on PATH")
	}
	for _, args := range []string{"check rules alerts.yml", "check config prometheus.yml", "test rules alerts_test.yml"} {
		cmd := exec.Command("promtool", strings.Fields(args)...)
		cmd.Dir = "../../deploy/prometheus"
		source(t, "deploy/prometheus/"+cmd.Args[3]) // so that a change to it isn't hidden by the cache of test results
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}

// A misspelt variable would be ignored without a word.
func TestTheUnitsSetOnlyRealFlags(t *testing.T) {
	t.Parallel()
	for _, role := range cluster.Roles {
		help, err := exec.Command(clustertest.Binary(t), string(role), "--help").Output()
		check(t, err)
		settings := map[string]string{}
		for _, file := range []string{"cluster.env", string(role) + ".env", "heatsink-" + string(role) + ".service"} {
			settings[file] = source(t, "deploy/systemd/"+file)
		}
		for object := range strings.SplitSeq(source(t, "deploy/kubernetes/heatsink.yaml"), "\n---\n") {
			if strings.Contains(object, "kind: ConfigMap") || strings.Contains(object, "args: ["+string(role)+"]") {
				settings["heatsink.yaml"] += object
			}
		}
		for file, text := range settings {
			for _, match := range regexp.MustCompile(`(HEATSINK_\w+)[=:,]`).FindAllStringSubmatch(text, -1) {
				if !strings.Contains(string(help), "($"+match[1]+")") {
					t.Errorf("%s sets %s, which a %s doesn't read", file, match[1], role)
				}
			}
		}
	}
}

func TestSecretsStayOutOfLogsMetricsAndCommandLines(t *testing.T) {
	t.Parallel()
	const given, mistyped = "the-first-secret-9f2c", "the-first-secret-9f2d"
	debug := []string{"--log-level=debug"}
	s := start(t, cluster.Config{
		Controls: 3, AccessKey: "first", SecretKey: given,
		Flags: map[cluster.Role][]string{cluster.Control: debug, cluster.Node: debug, cluster.Router: debug},
	}, "players")
	made := s.withKey("*", "read,admin")
	secrets := []string{given, mistyped, made.secret}
	for _, role := range cluster.Roles {
		text, err := os.ReadFile(filepath.Join(s.Secrets(), string(role)+".pem"))
		check(t, err)
		_, privateKey, _ := strings.Cut(string(text), "PRIVATE KEY")
		secrets = append(secrets, strings.Split(privateKey, "\n")[1])
	}

	// Use them, misuse them, and make members start with them already on disk.
	made.run("partitions", "players")
	typist := s
	typist.secret = mistyped
	typist.wantFailure("secret", "status")
	for _, login := range []object{{"ID": s.id, "Secret": given}, {"ID": s.id, "Secret": mistyped}, {"ID": given, "Secret": s.id}} {
		body, _ := json.Marshal(login)
		response, err := http.Post("http://"+s.Manifest().Endpoints()[0]+"/console/session", "application/json", strings.NewReader(string(body)))
		check(t, err)
		response.Body.Close()
		for _, cookie := range response.Cookies() {
			secrets = append(secrets, cookie.Value)
		}
	}
	for _, role := range cluster.Roles {
		check(t, s.Members(role)[0].Restart())
	}
	shown := map[string]string{"the list of keys": s.await("keys list --json", made.id), "metrics": strings.Join(s.scrape(), "\n")}
	s.await("keys revoke "+made.id, "Revoked")

	for _, m := range s.Members() {
		log, err := os.ReadFile(m.Log)
		check(t, err)
		running, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", m.Pid())) // only on Linux
		shown["the log of "+m.Name], shown["the command line of "+m.Name] = string(log), strings.Join(m.Argv, " ")+string(running)
	}
	for where, text := range shown {
		for i, secret := range secrets {
			if strings.Contains(text, secret) {
				t.Errorf("secret %d is in %s", i, where)
			}
		}
	}
}
