package dynamo_test

import (
	"heatsink/internal/router/admin"
	"heatsink/internal/router/dynamo"
)

// The tests of rights and of bad input go through every call that a router has.
func init() { dynamo.AddAdminCalls = admin.AddCalls }
