package operator

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/workload"
)

// A browser is one tab of a headless Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("no chromium on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WindowSize(1360, 1000),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // or it won't start
	}
	ctx, closeAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); closeAllocator() })
	check(t, chromedp.Do(ctx))
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	check(b.t, chromedp.Do(ctx, steps...))
}

// await waits until a script's result contains all these things.
func (b browser) await(script string, wanted ...string) (result string) {
	b.t.Helper()
	eventually(b.t, func() (err error) {
		if result, err = chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")")); err != nil {
			return err
		}
		return lacks(result, wanted...)
	})
	return result
}

// see waits until the page shows all these things.
func (b browser) see(wanted ...string) string {
	b.t.Helper()
	return b.await("document.body.innerText", wanted...)
}

func (b browser) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func (b browser) write(selector, text string) {
	b.t.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)),
		chromedp.Evaluate[chromedp.Void](fmt.Sprintf("document.querySelector(%q).value = ''", selector)),
		chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b browser) logIn(id, secret string) {
	b.t.Helper()
	b.write("[name=ID]", id)
	b.write("[name=Secret]", secret)
	b.click("#login button")
}

// photograph saves the page in the folder that HEATSINK_SCREENSHOTS names, if any.
func (b browser) photograph(name string) {
	if dir := os.Getenv("HEATSINK_SCREENSHOTS"); dir != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		check(b.t, err)
		check(b.t, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}

// watchForErrors collects the page's exceptions, and whatever its policy blocks.
const watchForErrors = `window.errors = [];
	for (const kind of ["error", "unhandledrejection", "securitypolicyviolation"])
		addEventListener(kind, e => errors.push(e.message ?? e.reason ?? e.violatedDirective));`

// whiteHot counts the heat map's pixels that are near the top of its scale.
const whiteHot = `(map => map.getContext("2d").getImageData(0, 0, map.width, map.height).data
	.filter((_, i, p) => i % 4 == 0 && p[i] > 245 && p[i+1] > 180 && p[i+2] < 175).length > 10)(document.querySelector("canvas.map"))`

func TestTheConsole(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	names := []string{"us.match"}
	for i := range 55 {
		names = append(names, fmt.Sprintf("eu.shard-%02d", i))
	}
	s := start(t, cluster.Config{Nodes: 4}, names...)
	b.do(chromedp.Navigate("http://"+s.Manifest().Endpoints()[0]), chromedp.Evaluate[chromedp.Void](watchForErrors))

	b.logIn(s.id, "a guess")
	b.see("not its secret")
	b.photograph("login")
	b.logIn(s.id, s.secret)
	b.see("Healthy", "4 of 4")
	if cookies := b.await("document.cookie"); cookies != "" {
		t.Errorf("scripts can read %s", cookies)
	}

	t.Log("the list is paged and searched")
	b.click(`nav a[href="#/tables"]`)
	b.see("eu.shard-49")
	b.click(".pages button:last-child")
	b.see("eu.shard-50", "us.match")
	b.write("[type=search]", "hard-07")
	b.await(`"[" + [...document.querySelectorAll("td a")].map(a => a.innerText) + "]"`, "[eu.shard-07]")

	t.Log("a surge is found, and its key named")
	b.click(`nav a[href="#/busiest"]`)
	b.see("No table has traffic")
	s.heat("us.match")
	b.see("us.match", "Live", hostile[:len(hostile)-4], "demand stayed", "not split: it holds a single key")
	b.await(whiteHot, "true")
	b.await(`document.querySelectorAll("main img").length + document.title`, "0Heatsink")
	b.photograph("table")

	t.Log("an announcement is shown")
	s.run("prepare", "us.match", "--prefix", "final#", "--for", "1h")
	b.see("This table is prepared for an event", "1 prefix")

	t.Log("a dead node is shown")
	dead := s.Members(cluster.Node)[0]
	dead.Kill()
	b.click(`nav a[href="#/cluster"]`)
	b.see("3 of 4", "down for", "is prepared for an event")
	b.photograph("cluster")

	t.Log("a key sees only its own tables, and only until it is revoked")
	b.click("#log-out")
	other := s.withKey("eu.shard-1*", "read")
	b.logIn(other.id, other.secret)
	b.see("not authorized to manage the cluster")
	b.click(`nav a[href="#/tables"]`)
	if page := b.see("eu.shard-10", "eu.shard-19"); strings.Contains(page, "eu.shard-20") || strings.Contains(page, "Cluster") {
		t.Errorf("it sees:\n%s", page)
	}
	s.run("keys", "revoke", other.id)
	if page := b.see("revoked", "Log in"); strings.Contains(page, "eu.shard") {
		t.Errorf("it still sees:\n%s", page)
	}

	if errors := b.await("errors"); errors != "" {
		t.Errorf("the page met errors: %s", errors)
	}
}

func TestTheConsoleShowsIndexes(t *testing.T) {
	t.Parallel()
	b, s := openBrowser(t), start(t, cluster.Config{})
	check(t, (&workload.Ladders{Client: s.client, Table: "ladders"}).Create(t.Context(), 10))
	player := object{"pk": object{"S": "cup"}, "sk": object{"N": "1"}, "score": object{"N": "1"}}
	check(t, s.client.Call(t.Context(), client.Dynamo+"PutItem", object{"TableName": "ladders", "Item": player}, nil))
	b.do(chromedp.Navigate("http://" + s.Manifest().Endpoints()[0]))
	b.logIn(s.id, s.secret)
	b.see("Healthy")
	b.click(`nav a[href="#/tables"]`)
	b.see("ladders", "\t3\t")
	b.click("td a")
	b.see("Local indexes", "whole\tscore\tALL\t1\t", "some\tguild\tINCLUDE\t0\t")
	b.photograph("indexes")
}
