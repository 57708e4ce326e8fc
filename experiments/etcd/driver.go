package main

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/peer"
)

// A store has one connection to each member. It calls the service directly,
// because etcd's own client retries, and the generator must see every attempt.
type store struct {
	conns   []*grpc.ClientConn
	members []etcdserverpb.KVClient
}

func drive(target load.Target) (load.Store, error) { return dial(target) }

func dial(target load.Target) (*store, error) {
	s := new(store)
	for _, endpoint := range target.Endpoints {
		conn, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			s.Close()
			return nil, err
		}
		s.conns, s.members = append(s.conns, conn), append(s.members, etcdserverpb.NewKVClient(conn))
	}
	return s, nil
}

func (s *store) Close() {
	for _, conn := range s.conns {
		conn.Close()
	}
}

func (s *store) Caller() load.Caller {
	return func(r *load.Request) (load.Answer, error) {
		value, err := s.call(r)
		switch {
		case err == nil:
			return load.Answer{Outcome: client.Done, Value: value}, nil
		case errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
			return load.Answer{Outcome: client.Busy}, nil
		}
		return load.Answer{Outcome: client.NoAnswer}, err
	}
}

func (s *store) call(r *load.Request) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), peer.Timeout)
	defer cancel()
	kv, key := s.members[r.Endpoint%len(s.members)], append([]byte(r.Table+"/"), r.Key...)
	if r.Kind != load.Read {
		_, err := kv.Put(ctx, &etcdserverpb.PutRequest{Key: key, Value: r.Value})
		return nil, err
	}
	found, err := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: key})
	if err != nil || len(found.Kvs) == 0 {
		return nil, err
	}
	return found.Kvs[0].Value, nil
}
