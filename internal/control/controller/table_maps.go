package controller

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

const (
	// routesInPortion ends a portion, which holds the controller for a few milliseconds while it is made.
	routesInPortion = 4096
	// fingerprintsPerRoute take about as many bytes as one route.
	fingerprintsPerRoute = 16
)

// Maps gives the tables' maps in portions. It changes nothing.
type Maps struct {
	tables *tableSet
	routes func(name string) *wire.TableRoutes
}

// Named returns the maps of the first names, in order: at least one, and all if they fit a portion.
func (m Maps) Named(names []string) *wire.RoutesList {
	list := new(wire.RoutesList)
	for i, routes := 0, 0; i < len(names) && routes < routesInPortion; i++ {
		found := m.routes(names[i])
		list.Tables = append(list.Tables, found)
		routes += len(found.Routes) + (len(found.Earlier.GetFingerprints())+found.Table.GetPreparation().SizeVT()/8)/fingerprintsPerRoute
	}
	return list
}

// After returns the next portion of the tables that take requests, by name, and the name up to which it goes. That is "" if no more follow.
func (m Maps) After(name string) (list *wire.RoutesList, last string) {
	from, _ := slices.BinarySearch(m.tables.names, name+"\x00")
	names := m.tables.names[from:]
	if list = m.Named(names[:min(len(names), routesInPortion)]); len(list.Tables) < len(names) {
		last = names[len(list.Tables)-1]
	}
	list.Tables = slices.DeleteFunc(list.Tables, func(found *wire.TableRoutes) bool {
		return found.Table.GetStatus() != wire.Table_ACTIVE && found.Table.GetStatus() != wire.Table_UPDATING
	})
	return list, last
}
