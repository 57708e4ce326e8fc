package client

import (
	"context"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/delta"
)

// LoadMaps gives take the maps of all tables, a part at a time. None is older than this call. A table may come twice.
func LoadMaps(ctx context.Context, control wire.ControlClient, take func(*wire.MapsPart) error) error {
	for request := new(wire.MapsRequest); ; {
		part, err := control.GetMaps(ctx, request)
		if err == nil {
			err = take(part)
		}
		if err != nil || part.Last == "" {
			return err
		}
		request = &wire.MapsRequest{After: part.Last, Series: part.Series}
	}
}

// Pack returns the maps of a part. They name the same few nodes again and again, and so compress well.
func Pack(list *wire.RoutesList) []byte {
	plain, _ := list.MarshalVT() // generated code, which can't fail
	return delta.Encode(nil, plain)
}

// Unpack returns what a part holds.
func Unpack(part *wire.MapsPart) (*wire.RoutesList, error) {
	plain, err := delta.Decode(nil, part.Maps)
	list := new(wire.RoutesList)
	if err == nil {
		err = list.UnmarshalVT(plain)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}
