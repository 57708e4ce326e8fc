package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/sys/wait"
)

// Leagues is a table of players with global indexes, and clients that hold those to their promises:
// an index shows only states that an item had, no entry goes back, and once writes stop the index equals its table.
//
// Each client has a few leagues and their players to itself, and remembers every state that it has written. It reads the
// indexes while it writes, and then until they have caught up, so that no later write can cover up a change that was lost.
// Meanwhile one more index is added and deleted, again and again.
type Leagues struct {
	Client  *client.Client
	Table   string
	Clients int

	findings
	divisions []*division
	Backfills int // that have been finished and checked
}

const (
	leaguesEach, playersEach = 3, 6
	// retired players are written once, so only a backfill can bring them into a new index.
	retired = 100
)

// LeagueIndexes are made with the table. All are keyed by league, and keep each item's version, v.
var LeagueIndexes = []client.Index{
	{Name: "by-score", PartitionKey: "league", SortKey: "score"},
	{Name: "members", PartitionKey: "league", Include: []string{"v"}},
}

var lateIndex = client.Index{Name: "by-version", PartitionKey: "league", SortKey: "v", KeysOnly: true}

// A division is one client's leagues.
type division struct {
	*Leagues
	leagues []string
	states  map[string][]attributes // by player and version; nil where it was deleted
	floors  map[entryName]int       // the least version that each entry may still show
	newest  map[itemName]int        // the latest version that each index has shown of a player, under any key
}

type entryName struct{ index, league, sort, player string }

type itemName struct{ index, player string }

// Create makes the table, with this budget for its reads and its writes, and for each index's.
func (l *Leagues) Create(ctx context.Context, budget int) error {
	for i := range l.Clients + 1 {
		l.divisions = append(l.divisions, &division{l, Keys(fmt.Sprint("league", i), leaguesEach), map[string][]attributes{}, map[entryName]int{}, map[itemName]int{}})
	}
	err := Until(ctx, func() error {
		return l.Client.CreateTable(ctx, client.Table{Name: l.Table, ReadBudget: budget, WriteBudget: budget, Indexes: LeagueIndexes})
	})
	for i, player := range Keys("retired", retired) {
		d := l.divisions[0]
		err = cmp.Or(err, d.next(player, attributes{"league": {S: d.leagues[i%leaguesEach]}, "score": number(uint64(i))})(ctx))
	}
	return err
}

func (d *division) players() []string { return Keys(d.leagues[0]+"-player", playersEach) }

// Play runs the clients until ctx ends, each with about this pause between its turns. The index that comes and goes has this budget.
func (l *Leagues) Play(ctx context.Context, seed uint64, pause time.Duration, budget int) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for i, d := range l.divisions[1:] {
		clients.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, 7<<32+uint64(i))); wait.For(ctx, time.Duration(rng.Int64N(int64(2*pause)))); {
				l.note(ctx, d.turn(ctx, rng))
			}
		})
	}
	for ; ctx.Err() == nil; wait.For(ctx, pause) {
		l.note(ctx, l.addAndDelete(ctx, 4*pause, budget))
	}
}

// addAndDelete checks that a new index is whole from the first moment at which it can be read.
func (l *Leagues) addAndDelete(ctx context.Context, life time.Duration, budget int) error {
	if err := l.Client.Insist(ctx, client.Dynamo+"UpdateTable", lateIndex.Creation(l.Table, budget, budget), nil); err != nil {
		return err
	}
	err := errNoIndex
	for err == errNoIndex && wait.For(ctx, retryPause) {
		err = l.divisions[0].compare(ctx, lateIndex)
	}
	if l.note(ctx, err); err == nil {
		l.Backfills++
	}
	wait.For(ctx, life)
	if err := l.Client.Insist(ctx, client.Dynamo+"UpdateTable", lateIndex.Deletion(l.Table), nil); err != nil {
		return err
	}
	return Until(ctx, func() error { return l.Client.AwaitIndex(ctx, l.Table, lateIndex.Name, "") })
}

// turn changes each player a few times in quick succession. Its writes are seen through even if the run ends.
func (d *division) turn(ctx context.Context, rng *rand.Rand) error {
	const patience = 2 * time.Minute
	writing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(patience, cancel) })()
	var writers sync.WaitGroup
	for _, player := range d.players() {
		var writes []func(context.Context) error
		for range rng.IntN(4) {
			writes = append(writes, d.next(player, d.anyState(rng)))
		}
		writers.Go(func() {
			for _, write := range writes {
				d.note(context.Background(), write(writing))
			}
		})
	}
	err := d.compareAll(ctx)
	if writers.Wait(); err != nil && !errors.Is(err, errBehind) {
		return err
	}
	return d.awaitEqual(ctx)
}

func (d *division) anyState(rng *rand.Rand) attributes {
	state := attributes{"league": {S: d.leagues[rng.IntN(leaguesEach)]}, "score": number(rng.Uint64N(3))}
	switch rng.IntN(8) {
	case 0:
		return nil
	case 1:
		delete(state, "league")
	case 2:
		delete(state, "score")
	}
	return state
}

// next records a player's next state, and returns the write that brings it about.
func (d *division) next(player string, state attributes) func(context.Context) error {
	call, in := "DeleteItem", object{"TableName": d.Table, "Key": attributes{"pk": {S: player}}}
	if state != nil {
		state["pk"], state["v"] = attribute{S: player}, number(uint64(len(d.states[player])))
		call, in = "PutItem", object{"TableName": d.Table, "Item": state}
	}
	d.states[player] = append(d.states[player], state)
	return func(ctx context.Context) error { return d.Client.Insist(ctx, client.Dynamo+call, in, nil) }
}

var (
	errBehind  = errors.New("a global index differs from its table")
	errNoIndex = errors.New("the index can't be read yet")
)

func (d *division) awaitEqual(ctx context.Context) error {
	for {
		err := d.compareAll(ctx)
		if err == nil {
			d.compared()
		}
		if !errors.Is(err, errBehind) || !wait.For(ctx, retryPause) {
			return err
		}
	}
}

// compareAll returns errBehind only if nothing worse was found.
func (d *division) compareAll(ctx context.Context) (behind error) {
	for _, x := range append(slices.Clip(LeagueIndexes), lateIndex) {
		switch err := d.compare(ctx, x); {
		case errors.Is(err, errBehind):
			behind = err
		case err != nil && (err != errNoIndex || x.Name != lateIndex.Name):
			return err
		}
	}
	return behind
}

func (d *division) compare(ctx context.Context, x client.Index) error {
	shown, want := map[entryName]int{}, map[entryName]int{}
	for _, league := range d.leagues {
		entries, err := readAll(ctx, d.Client, "Query", object{
			"TableName": d.Table, "IndexName": x.Name, "Limit": playersEach,
			"KeyConditionExpression": "league = :league", "ExpressionAttributeValues": attributes{":league": {S: league}},
		})
		if client.IsType(err, "ValidationException") && strings.HasSuffix(err.Error(), "index: "+x.Name) {
			return errNoIndex
		} else if err != nil {
			return err
		}
		for _, entry := range entries {
			states := d.states[entry["pk"].S]
			version, _ := strconv.Atoi(entry["v"].N)
			if version >= len(states) || entry["league"].S != league || !reflect.DeepEqual(entry, entryOf(x, states[version])) {
				return fmt.Errorf("%s shows %v under %s, a state that its item never had", x.Name, entry, league)
			}
			player := itemName{x.Name, entry["pk"].S}
			if version < d.newest[player] {
				return fmt.Errorf("%s shows %v, after it has shown version %d of that item", x.Name, entry, d.newest[player])
			}
			shown[nameOf(x, entry)], d.newest[player] = version, version
		}
	}
	for _, states := range d.states {
		if entry := entryOf(x, states[len(states)-1]); entry != nil {
			want[nameOf(x, entry)] = len(states) - 1
		}
	}
	if err := d.checkProgress(x, shown); err != nil || maps.Equal(shown, want) {
		return err
	}
	return fmt.Errorf("%w: it has the versions %v, and should have %v", errBehind, shown, want)
}

// checkProgress fails for an entry that shows an earlier version than it did, or that was gone and has come back as it was.
func (d *division) checkProgress(x client.Index, shown map[entryName]int) error {
	for name, floor := range d.floors {
		// Floors count in halves: an odd one lies between the version that was last shown and the next.
		if version, ok := shown[name]; ok && 2*version < floor {
			return fmt.Errorf("the entry %v has gone back to version %d, after it had shown or passed %d", name, version, floor/2)
		} else if !ok && name.index == x.Name {
			d.floors[name] = floor | 1
		}
	}
	for name, version := range shown {
		d.floors[name] = 2 * version
	}
	return nil
}

func nameOf(x client.Index, entry attributes) entryName {
	return entryName{x.Name, entry["league"].S, entry[x.SortKey].N, entry["pk"].S}
}

// entryOf returns what the index keeps of an item, or nil if that lacks one of its keys.
func entryOf(x client.Index, item attributes) attributes {
	if item["league"].S == "" || x.SortKey != "" && item[x.SortKey].N == "" {
		return nil
	}
	entry, kept := maps.Clone(item), append([]string{"pk", "league", x.SortKey}, x.Include...)
	maps.DeleteFunc(entry, func(name string, _ attribute) bool {
		return (x.KeysOnly || x.Include != nil) && !slices.Contains(kept, name)
	})
	return entry
}

// Verdict waits for the indexes to equal the table, once the clients have stopped. It returns how often they did, and every difference.
func (l *Leagues) Verdict(ctx context.Context) (comparisons int, differences []string) {
	if l.Backfills == 0 {
		l.differences = append(l.differences, "no backfill was finished during the run, so it proves nothing of them")
	}
	return l.verdict(func() (err error) {
		for _, d := range l.divisions {
			err = errors.Join(err, d.awaitEqual(ctx))
		}
		return err
	})
}
