package main

import (
	"context"
	"errors"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/peer"
)

// name is that of the replica set, and of its database.
const name = "bench"

func dial(uri string) (*mongo.Database, error) {
	c, err := mongo.Connect(options.Client().ApplyURI(uri))
	if err != nil {
		return nil, err
	}
	return c.Database(name), nil
}

type store struct{ db *mongo.Database }

// drive takes a connection string for the target's one endpoint.
func drive(target load.Target) (load.Store, error) {
	db, err := dial(target.Endpoints[0])
	return store{db}, err
}

func (s store) Close() { s.db.Client().Disconnect(context.Background()) }

func (s store) Caller() load.Caller {
	return func(r *load.Request) (load.Answer, error) {
		ctx, cancel := context.WithTimeout(context.Background(), peer.Timeout)
		defer cancel()
		var value []byte
		var err error
		if table := s.db.Collection(r.Table); r.Kind == load.Read {
			value, err = get(ctx, table, string(r.Key))
		} else {
			err = put(ctx, table, document{ID: string(r.Key), Data: r.Value})
		}
		if err != nil {
			return load.Answer{Outcome: client.NoAnswer}, err
		}
		return load.Answer{Outcome: client.Done, Value: value}, nil
	}
}

type document struct {
	ID   string `bson:"_id"`
	Data []byte `bson:"data,omitempty"`
	Team string `bson:"team,omitempty"`
}

func get(ctx context.Context, table *mongo.Collection, key string) ([]byte, error) {
	var found document
	err := table.FindOne(ctx, document{ID: key}).Decode(&found)
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil, nil
	}
	return found.Data, err
}

func put(ctx context.Context, table *mongo.Collection, d document) error {
	_, err := table.ReplaceOne(ctx, document{ID: d.ID}, d, options.Replace().SetUpsert(true))
	return err
}
