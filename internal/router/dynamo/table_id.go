package dynamo

import (
	"strconv"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// tableIDHeader confines a write to the table that has this TableId. A request names its table only by name,
// so without it a write that was held up on its way could land in a later table of that name.
const tableIDHeader = "x-heatsink-table-id"

// importerHeader holds the wire.ImportFence of the run that sends a write, in hex.
const importerHeader = "x-heatsink-importer"

var errBadImporter = obstacle(kindValidation, "X-Heatsink-Importer must be at most 16 hex digits")

func readImporter(text []byte, write *wire.Request) (err error) {
	if len(text) > 0 {
		if write.Importer, err = strconv.ParseUint(string(text), 16, 64); err != nil {
			return errBadImporter
		}
	}
	return nil
}

var errOtherTable = obstacle(kindNotFound, "Requested resource not found: the table of that name has another TableId than X-Heatsink-Table-Id")

func checkTableID(c *call, t *table) error {
	if named := c.http.Header.Get(tableIDHeader); len(named) == 0 || string(named) == request.TableID(t.id) {
		return nil
	}
	return c.misfit(t, errOtherTable) // it may be the router that is behind
}
