package e2e

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
)

// A stock SDK's calls add players to one hot item's set, and the application believes the last attempt of each.
func TestAWriteThatEndsAsThrottledWasNotStored(t *testing.T) {
	for name, c := range map[string]struct {
		stall, gap  time.Duration
		times       int
		wantUnknown bool
	}{
		"the nodes stall as on a busy machine": {80 * time.Millisecond, 420 * time.Millisecond, Size(10, 40), false},
		"the followers pause past a deadline":  {4300 * time.Millisecond, 3 * time.Second, Size(1, 3), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig, all := StartDirect(t, cluster.Config{Nodes: 3}, client.Table{ReadBudget: 400, WriteBudget: 100, Partitions: 1, Fixed: true})
			stalling := all.Members(cluster.Node)
			game := &game{manifest: all.Manifest(), ended: map[string]error{}, http: gameClient}
			playing, stop := context.WithCancel(t.Context())
			var players sync.WaitGroup
			for range 100 {
				players.Go(func() { game.play(playing) })
			}
			time.Sleep(2 * time.Second) // for the key to be found hot
			// A leader may find its followers silent before it has logged another write, so they pause again until one is caught in its log.
			const mostMore = 12
			for i := 0; i < c.times || c.wantUnknown && game.unknown.Load() == 0 && i < c.times+mostMore; i++ {
				if c.wantUnknown {
					partitions, err := rig.Describe(t.Context(), Table)
					Check(t, err)
					stalling = slices.DeleteFunc(all.Members(cluster.Node), func(m *cluster.Member) bool { return m.Address == partitions[0].Leader })
				}
				cluster.Each(stalling, (*cluster.Member).Pause)
				time.Sleep(c.stall)
				cluster.Each(stalling, (*cluster.Member).Resume)
				time.Sleep(c.gap)
			}
			stop()
			players.Wait()

			if game.check(t); c.wantUnknown != (game.unknown.Load() > 0) {
				t.Error("want unknown attempts only with a fault")
			}
		})
	}
}

// A game makes calls through the SDK, and is their load balancer: each attempt goes to the next router.
type game struct {
	manifest                             cluster.Manifest
	http                                 *http.Client
	calls, attempts, unknown, unanswered atomic.Int64

	mu    sync.Mutex
	ended map[string]error // by player
}

var (
	cup        = map[string]types.AttributeValue{"pk": &types.AttributeValueMemberS{Value: "cup"}}
	gameClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
)

func (g *game) Do(req *http.Request) (*http.Response, error) {
	routers := g.manifest.Endpoints()
	req = req.Clone(req.Context())
	req.Host, req.URL.Host = req.URL.Host, routers[int(g.attempts.Add(1))%len(routers)]
	response, err := g.http.Do(req)
	if err != nil {
		g.unanswered.Add(1)
	} else if response.Header.Get("X-Heatsink-Outcome") == "unknown" {
		g.unknown.Add(1)
	}
	return response, err
}

// sdk returns a new client, whose quota of retries is full. Its pauses are short, so that the key stays hot.
func (g *game) sdk() *dynamodb.Client {
	return dynamodb.New(dynamodb.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + g.manifest.Endpoints()[0]), HTTPClient: g,
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) { o.MaxBackoff = 100 * time.Millisecond }),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: g.manifest.AccessKey, SecretAccessKey: g.manifest.SecretKey}, nil
		}),
	})
}

func (g *game) play(ctx context.Context) {
	for ctx.Err() == nil {
		g.join(ctx)
	}
}

func (g *game) join(ctx context.Context) {
	player := strconv.FormatInt(g.calls.Add(1), 36)
	_, err := g.sdk().UpdateItem(context.WithoutCancel(ctx), &dynamodb.UpdateItemInput{
		TableName: new(Table), Key: cup, UpdateExpression: new("ADD players :p"),
		ExpressionAttributeValues: map[string]types.AttributeValue{":p": &types.AttributeValueMemberSS{Value: []string{player}}},
	})
	g.mu.Lock()
	g.ended[player] = err
	g.mu.Unlock()
}

// members reads the item once it has cooled.
func (g *game) members(t *testing.T) map[string]bool {
	for ctx := Patiently(t); ; time.Sleep(250 * time.Millisecond) {
		out, err := g.sdk().GetItem(ctx, &dynamodb.GetItemInput{TableName: new(Table), Key: cup, ConsistentRead: new(true)})
		if Check(t, ctx.Err()); err != nil {
			continue
		}
		stored := map[string]bool{}
		for _, player := range out.Item["players"].(*types.AttributeValueMemberSS).Value {
			stored[player] = true
		}
		return stored
	}
}

// check compares what the players were told with what is stored.
func (g *game) check(t *testing.T) {
	stored, done, throttled := g.members(t), 0, 0
	for player, err := range g.ended {
		if _, ok := errors.AsType[*types.ProvisionedThroughputExceededException](err); ok {
			if throttled++; stored[player] {
				t.Errorf("%s was stored, and told: %v", player, err)
			}
		} else if err == nil {
			if done++; !stored[player] {
				t.Errorf("%s was accepted, and is not stored", player)
			}
		}
	}
	t.Logf("%d calls were done and %d throttled, of %d. %d attempts were unknown and %d unanswered", done, throttled, len(g.ended), g.unknown.Load(), g.unanswered.Load())
	if done == 0 || throttled == 0 {
		t.Error("want calls of both kinds")
	}
}
