package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
)

// The streams of an opening.
const (
	ordinary = "ordinary" // players at a constant rate, each seen about once
	bursts   = "bursts"   // the same, but each sends a quick run of requests
	steady   = "steady"   // a few keys that are always mildly busy
	crowd    = "crowd"    // ordinary players in the calm, whose traffic then moves to the hot keys
	hot      = "hot"
	quiet    = "quiet" // another table, on the same nodes
)

var steadyRates = []float64{2, 5, 10}

const (
	// steadySize costs one unit, so that a steady key's rate is its heat.
	steadySize = 512
	// namedKeys is the room, above the players, in which hot and steady keys are looked for.
	namedKeys = 5_000_000
	// quietLoad is the share of its budget that the quiet table uses.
	quietLoad = 0.5
)

// An Opening is the shape of a tournament's traffic.
type Opening struct {
	Budget     int     `group:"The table" help:"Units a second, divided between reads and writes as calm traffic uses them." default:"${budget=10000}"`
	Partitions int     `group:"The table" help:"Partitions to start with (default: as the budget calls for)." placeholder:"N"`
	Reshape    string  `group:"The table" help:"Whether partitions may split: on or off." enum:"on,off" default:"${reshape=on}"`
	Load       float64 `group:"Calm traffic" help:"Its share of the budget." default:"0.8"`
	Players    uint32  `group:"Calm traffic" help:"Keys that it is spread over." default:"${players=12000000}"`
	Reads      float64 `group:"Calm traffic" help:"Its share of strong reads; the rest are puts." default:"0.7"`
	ItemSizes  []int   `group:"Calm traffic" help:"Sizes in bytes, of which each player's item has one." default:"128,256,256,256,512,512,900,900,2000,6000"`
	Burst      int     `group:"Calm traffic" help:"Requests in a player's burst, 10 ms apart." default:"8"`
	BurstShare float64 `group:"Calm traffic" help:"Share of the measured players' requests that come in bursts." default:"0.2"`
	Steady     int     `group:"Calm traffic" help:"Keys beside the hot ones at each of 2, 5 and 10 requests a second." default:"6"`
	QuietRate  float64 `group:"Calm traffic" help:"Requests a second to a second, quiet table." default:"600"`

	Overload  float64       `group:"The surge" help:"Total traffic grows to so many times the budget (default: it doesn't grow)." placeholder:"TIMES"`
	HotShare  float64       `group:"The surge" help:"Share of requests that go to the hot keys." default:"0.7"`
	HotKeys   int           `group:"The surge" help:"How many those are. With 0 nothing happens, which shows the noise." default:"300"`
	Warm      float64       `group:"The surge" help:"Share of their traffic that they already have in the calm." placeholder:"SHARE"`
	Skew      float64       `group:"The surge" help:"A hot key's heat is 1/rank^skew." default:"1"`
	Pack      int           `group:"The surge" help:"Pick hot keys from so many partitions; 0 scatters them." default:"${pack=0}"`
	HotReads  float64       `group:"The surge" help:"Their share of strong reads." default:"0.7"`
	HotSize   int           `group:"The surge" help:"Their items' size in bytes. The default is near the calm mean, and costs one unit." default:"1000"`
	HotList   int           `group:"The surge" help:"Part of each is a list of so many NULLs, and their writes are updates whose conditions walk it 36 times." placeholder:"N"`
	Shift     time.Duration `group:"The surge" help:"Other keys take over this often; 0 never." default:"0s"`
	Announce  bool          `group:"The surge" help:"List the hot keys in a PrepareTable beforehand."`
	Retries   int           `group:"The surge" help:"How often a hot key's client tries again. Other clients do only as --game-servers." default:"${retries=0}"`
	RetryWait time.Duration `group:"The surge" help:"Its pause after a refusal." default:"2ms"`
	Polite    bool          `group:"The surge" help:"It doesn't try again when it is refused for being over a limit."`
	Patience  time.Duration `group:"The surge" help:"It also tries again if it has no answer in this time; 0 waits." default:"${patience=0s}"`

	Phases `embed:""`
	Ramp   time.Duration `group:"Timing" help:"Time in which the surge reaches its height." default:"2s"`

	firstPlayer  uint32 // openings that share a table need different keys
	streamed     bool
	streamShards int
}

func isShare(f float64) bool { return 0 <= f && f <= 1 }

func checkSizes(sizes ...int) error {
	return need(len(sizes) > 0 && slices.Min(sizes) >= load.MinSize && slices.Max(sizes) <= load.MaxSize, "an item's size must be from 64 to 409600 bytes")
}

func (o *Opening) checkShape() error {
	err := cmp.Or(
		need(o.Budget >= 2 && o.Load > 0 && o.Burst > 0 && o.Players > 0, "--budget, --load, --burst and --players must be positive"),
		need(min(o.Partitions, o.Steady, o.HotKeys, o.Pack, o.HotList) >= 0 && o.Shift >= 0 && min(o.Overload, o.QuietRate, o.Skew) >= 0, "counts and rates can't be negative"),
		need(o.Players <= load.MaxKey-namedKeys, "--players can be at most 94 million"),
		need(isShare(o.Reads) && isShare(o.HotReads) && isShare(o.HotShare) && isShare(o.BurstShare) && isShare(o.Warm), "a share must be from 0 to 1"),
		need(0 <= o.Retries && o.Retries < math.MaxUint8, "--retries must be from 0 to 254"),
		need(o.WarmUp >= 0 && o.Calm > 0 && 0 <= o.Ramp && o.Ramp < o.Surge, "--calm must be positive, and --surge longer than --ramp"),
		need(!o.Announce || o.HotKeys > 0 && o.HotKeys*len(o.shifts(o.surge())) <= client.MaxAnnounced, "--announce takes 1 to 1,000 hot keys, counting those of every --shift"),
		checkSizes(o.ItemSizes...), checkSizes(o.HotSize, o.HotSize-load.ListSize(o.HotList)),
	)
	if err != nil {
		return err
	}
	rates := o.rates()
	return cmp.Or(
		need(rates.crowd >= 0, "the players who stay would alone exceed the calm --load: lower --overload, or raise --load or --hot-share"),
		need(rates.players >= 0, "the steady keys alone exceed the traffic that stays: lower --steady, or raise --budget"),
	)
}

func (o *Opening) plateau() window { return window{o.surgeAt() + o.Ramp, o.end()} }

// shifts cuts a part of the surge wherever the hot keys change.
func (o *Opening) shifts(w window) (parts []window) {
	for at := o.surgeAt() + o.Shift; o.Shift > 0 && at < w.To; at += o.Shift {
		if at > w.From {
			parts, w.From = append(parts, window{w.From, at}), at
		}
	}
	return append(parts, w)
}

// unitsOf returns the read and write units that a request costs on average.
func unitsOf(reads float64, sizes ...int) (units sides) {
	for _, size := range sizes {
		units[0] += reads * float64(load.Read.Units(size)) / float64(len(sizes))
		units[1] += (1 - reads) * float64(load.Write.Units(size)) / float64(len(sizes))
	}
	return units
}

// tableFor returns a table whose two budgets are used up together, at this rate of requests.
func tableFor(name string, rate float64, units sides) client.Table {
	budget := func(units float64) int { return max(1, int(math.Round(rate*units))) }
	return client.Table{Name: name, ReadBudget: budget(units[0]), WriteBudget: budget(units[1])}
}

// rates are in requests a second. Players and steady keys never change theirs: they are what is measured.
// The crowd makes up the rest of the calm total, and gives way to the hot keys.
type rates struct{ players, steady, crowd, hot float64 }

func (o *Opening) rates() (r rates) {
	coldUnits, hotUnits := unitsOf(o.Reads, o.ItemSizes...).total(), unitsOf(o.HotReads, o.HotSize).total()
	calm := o.Load * float64(o.Budget) / coldUnits
	surge := calm
	if o.Overload > 0 {
		surge = o.Overload * float64(o.Budget) / ((1-o.HotShare)*coldUnits + o.HotShare*hotUnits)
	}
	for _, rate := range steadyRates {
		r.steady += rate * float64(o.Steady)
	}
	staying := (1 - o.HotShare) * surge
	r.players, r.crowd, r.hot = staying-r.steady, calm-staying, o.HotShare*surge
	return r
}

// prepare creates an opening's tables and plans its traffic.
func (o *Opening) prepare(ctx context.Context, r *rig, name string) (*trial, error) {
	t := r.newTrial(name, o.end())
	t.Metered.From = o.plateau().From
	units := unitsOf(o.Reads, o.ItemSizes...)
	table := tableFor(r.tableName("tournament"), float64(o.Budget)/units.total(), units)
	table.Partitions, table.Fixed = o.Partitions, o.Reshape == "off"
	if o.streamed {
		table.Stream, table.StreamShards = true, o.streamShards
	}
	t.addTable(table)
	t.addTable(tableFor(r.tableName("quiet"), o.QuietRate/quietLoad, units))
	if err := r.createTables(ctx, t.Tables); err != nil {
		return nil, err
	}
	return t, r.noteMap(ctx, t, func() time.Duration { return 0 })
}

// plan picks the hot keys, from the first partitions in the order given if they are packed, and adds the streams.
func (o *Opening) plan(ctx context.Context, r *rig, t *trial, order []int) error {
	finder := keyFinder{rig: r, trial: t, next: o.firstPlayer + o.Players}
	packed := order[:min(o.Pack, len(order))]
	hotKeys, err := finder.find(ctx, o.HotKeys*len(o.shifts(o.surge())), func(rank, partition int) bool {
		return len(packed) == 0 || partition == packed[rank%len(packed)]
	})
	if err != nil {
		return err
	}
	heated := heatedBy(t, t.Maps[0], hotKeys)
	steadyKeys, err := finder.find(ctx, o.Steady*len(steadyRates), func(_, partition int) bool { return heated[partition] })
	if err != nil {
		return err
	}
	o.addStreams(t, hotKeys, steadyKeys)
	if !o.Announce {
		return nil
	}
	owner, ok := r.Catalog.(*client.Client)
	if !ok {
		return errors.New("--announce works only with Heatsink")
	}
	return owner.Announce(ctx, t.Tables[0].Name, keyNames(hotKeys), time.Now().AddDate(0, 0, 1))
}

// shuffled returns the first table's partitions in an order that the seed fixes.
func shuffled(t *trial) []int {
	return rand.New(rand.NewPCG(t.Plan.Seed, 0)).Perm(len(t.Maps[0].Partitions))
}

// heatedBy says which partitions hold any of the keys. With no keys all count, so that a run without a surge has bystanders.
func heatedBy(t *trial, m partitionMap, hotKeys []uint32) []bool {
	heated := slices.Repeat([]bool{len(hotKeys) == 0}, len(m.Partitions))
	for _, key := range hotKeys {
		heated[m.find(t.Hashes[key])] = true
	}
	return heated
}

func (o *Opening) addStreams(t *trial, hotKeys, steadyKeys []uint32) {
	rates := o.rates()
	players := func(name string, rate load.Ramp) load.Stream {
		return load.Stream{Name: name, Protected: name != crowd, FirstPlayer: o.firstPlayer, Players: o.Players, Sizes: o.ItemSizes, Reads: o.Reads, Rate: rate}
	}
	t.addStream(players(ordinary, load.Level(rates.players*(1-o.BurstShare))))
	inBursts := players(bursts, load.Level(rates.players*o.BurstShare))
	inBursts.Burst = o.Burst
	t.addStream(inBursts)
	for i, rate := range steadyRates {
		t.addStream(load.Stream{
			Name: steady, Protected: true, Keys: steadyKeys[i*o.Steady:][:o.Steady],
			Sizes: []int{steadySize}, Reads: o.Reads, Rate: load.Level(rate * float64(o.Steady)),
		})
	}
	elsewhere := players(quiet, load.Level(o.QuietRate))
	elsewhere.Table = 1
	t.addStream(elsewhere)

	leaving := load.Ramp{{At: o.surgeAt(), Rate: rates.crowd}, {At: o.plateau().From}}
	arriving := load.Ramp{{At: o.surgeAt(), Rate: o.Warm * rates.hot}, {At: o.plateau().From, Rate: rates.hot}}
	switch {
	case len(hotKeys) == 0:
		leaving, arriving = leaving[:1], nil
	case t.Baseline:
		leaving, arriving = leaving[:1], arriving[:1]
	}
	t.addStream(players(crowd, leaving))
	surging := load.Stream{
		Name: hot, Keys: hotKeys, Skew: o.Skew, Sizes: []int{o.HotSize}, List: o.HotList, Reads: o.HotReads, Rate: arriving,
		Retries: o.Retries, RetryWait: o.RetryWait, Polite: o.Polite, Patience: o.Patience,
	}
	if o.Shift > 0 {
		surging.Shift, surging.Window, surging.Start = o.Shift, o.HotKeys, o.surgeAt()
	}
	if o.HotList > 0 {
		surging.Rest = load.CostlyUpdate
	}
	t.addStream(surging)
}

// play sends the opening's traffic, and then finds out where each measured key lives.
func (o *Opening) play(ctx context.Context, r *rig, t *trial, scripts ...script) error {
	if err := r.play(ctx, t, append(scripts, r.watchMaps(t))...); err != nil {
		return err
	}
	return o.locateMeasured(ctx, r, t)
}

func (*Opening) locateMeasured(ctx context.Context, r *rig, t *trial) error {
	var keys []uint32
	for _, s := range t.of(ordinary, bursts) {
		keys = append(keys, s.Key)
	}
	return r.locate(ctx, t, keys)
}

// A keyFinder tries keys in turn for those that fall in the wanted partitions. A table's hash is secret, so it has to ask.
type keyFinder struct {
	rig   *rig
	trial *trial
	next  uint32
}

func (f *keyFinder) find(ctx context.Context, n int, fits func(rank, partition int) bool) ([]uint32, error) {
	const batch = 1000
	keys, missing := make([]uint32, n), n
	for limit := f.next + namedKeys/2; missing > 0; f.next += batch {
		if f.next >= limit {
			return nil, errors.New("found too few keys in the partitions wanted: raise --pack, or lower --hot-keys")
		}
		candidates := sequence(f.next, batch)
		if err := f.rig.locate(ctx, f.trial, candidates); err != nil {
			return nil, err
		}
		for _, key := range candidates {
			partition := f.trial.Maps[0].find(f.trial.Hashes[key])
			for rank := range keys {
				if keys[rank] == 0 && fits(rank, partition) {
					keys[rank], missing = key, missing-1
					break
				}
			}
		}
	}
	return keys, nil
}

func sequence(first uint32, n int) []uint32 {
	keys := make([]uint32, n)
	for i := range keys {
		keys[i] = first + uint32(i)
	}
	return keys
}
