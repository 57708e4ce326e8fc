package clients

import (
	"os"
	"os/exec"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
)

// Without its two tags, the ceiling would hold this crowd for longer than the SDK retries.
func TestTheTournamentExampleLetsEveryoneIn(t *testing.T) {
	t.Parallel()
	m := clustertest.Start(t, cluster.Config{Ceiling: 200}).Manifest()
	example := exec.CommandContext(t.Context(), "go", "run", "../../examples/tournament", "-players=1000")
	if clustertest.Raced() { // such a cluster has too little CPU for 450 transactions a second
		example.Args = append(example.Args, "-within=8s")
	}
	example.Env = append(os.Environ(), "AWS_ENDPOINT_URL=http://"+m.Endpoints()[0], "AWS_ACCESS_KEY_ID="+m.AccessKey, "AWS_SECRET_ACCESS_KEY="+m.SecretKey)
	example.Stderr = t.Output()
	out, err := example.Output()
	const want = "100 players found the tournament full, and the rest got 900 different seats\nthe podiums that they saw: [[543 101 644]]\ngold in the prize pool: 9000\n"
	if err != nil || string(out) != want {
		t.Errorf("%v, having printed\n%s", err, out)
	}
}
