package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"

	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/calls"
)

// callsCmd uses the names, tables and sizes of heatsink-lab calls.
type callsCmd struct {
	Each time.Duration `help:"How long to repeat each call." default:"500ms"`

	set *replicaSet
}

func (c *callsCmd) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "mongodb-calls-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	system, err := c.set.start(ctx, bench.Site{ClusterFlags: bench.ClusterFlags{Dir: dir}})
	if err != nil {
		return err
	}
	db, err := dial(system.Target.Endpoints[0])
	for _, size := range []int{100, 4000, 400_000} {
		if err == nil {
			err = c.timeSize(ctx, &collection{Collection: db.Collection(fmt.Sprint(size)), size: size})
		}
	}
	return errors.Join(err, system.Stop())
}

func (c *callsCmd) timeSize(ctx context.Context, t *collection) error {
	if err := t.fill(ctx); err != nil {
		return err
	}
	for _, call := range []struct {
		name   string
		items  int
		writes bool
		send   func(context.Context, []document) error
		first  func(context.Context) error
	}{
		{"GetItem", 1, false, t.get, nil},
		{"PutItem", 1, true, t.put, nil},
		{"BatchWriteItem", 25, true, t.putAll, nil},
		{"TransactWriteItems/2", 2, true, t.transact, nil},
		{"TransactWriteItems/100", 100, true, t.transact, nil},
		{"PutItem/global", 1, true, t.put, t.addIndex},
	} {
		if call.first != nil {
			if err := call.first(ctx); err != nil {
				return err
			}
		}
		times, err := calls.Repeat(c.Each, func() (float64, error) {
			picked := t.pick(min(call.items, 4_000_000/t.size), call.writes)
			sent := time.Now()
			err := call.send(ctx, picked)
			return 1000 * time.Since(sent).Seconds(), err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", call.name, err)
		}
		t.print(call.name, times[len(times)/2])
	}
	return t.check(ctx)
}

// A collection knows what it must hold.
type collection struct {
	*mongo.Collection
	size      int
	documents []document // in a random order
}

func (t *collection) print(call string, milliseconds float64) {
	fmt.Printf("%-22s %7d %9.2f ms\n", call, t.size, milliseconds)
}

func (t *collection) fill(ctx context.Context) error {
	const keyBytes = 45
	n := min(20_000, 40_000_000/t.size)
	for _, i := range rand.Perm(n) {
		d := document{ID: fmt.Sprint("key", i), Team: fmt.Sprint("team", i%max(10, n/100)), Data: make([]byte, t.size-keyBytes)}
		cryptorand.Read(d.Data)
		t.documents = append(t.documents, d)
	}
	_, err := t.InsertMany(ctx, t.documents)
	return err
}

func (t *collection) pick(n int, change bool) []document {
	picked := t.documents[rand.N(len(t.documents)-n):][:n]
	for i := 0; change && i < n; i++ {
		cryptorand.Read(picked[i].Data)
	}
	return picked
}

var errWrong = errors.New("a document is not as it was written")

func (t *collection) get(ctx context.Context, picked []document) error {
	data, err := get(ctx, t.Collection, picked[0].ID)
	if err == nil && !bytes.Equal(data, picked[0].Data) {
		return errWrong
	}
	return err
}

func (t *collection) put(ctx context.Context, picked []document) error {
	return put(ctx, t.Collection, picked[0])
}

func (t *collection) putAll(ctx context.Context, picked []document) error {
	var puts []mongo.WriteModel
	for _, d := range picked {
		puts = append(puts, mongo.NewReplaceOneModel().SetFilter(document{ID: d.ID}).SetReplacement(d).SetUpsert(true))
	}
	_, err := t.BulkWrite(ctx, puts, options.BulkWrite().SetOrdered(false))
	return err
}

func (t *collection) transact(ctx context.Context, picked []document) error {
	return t.Database().Client().UseSession(ctx, func(ctx context.Context) error {
		write := func(ctx context.Context) (any, error) { return nil, t.putAll(ctx, picked) }
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, write, options.Transaction().SetReadConcern(readconcern.Snapshot()))
		return err
	})
}

func (t *collection) addIndex(ctx context.Context) error {
	_, err := t.Indexes().CreateOne(ctx, mongo.IndexModel{Keys: bson.M{"team": 1}})
	return err
}

func (t *collection) check(ctx context.Context) error {
	var found []document
	cursor, err := t.Find(ctx, bson.M{})
	if err == nil {
		err = cursor.All(ctx, &found)
	}
	data := map[string][]byte{}
	for _, d := range found {
		data[d.ID] = d.Data
	}
	if err == nil && slices.ContainsFunc(t.documents, func(d document) bool { return !bytes.Equal(data[d.ID], d.Data) }) {
		return errWrong
	}
	return err
}
