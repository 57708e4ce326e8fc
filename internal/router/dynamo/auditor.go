package dynamo

import (
	"encoding/json"
	"strings"

	"heatsink/internal/data/item"
	"heatsink/internal/router/audit"
)

// An auditor picks out the calls that belong in the audit log.
type auditor struct{ badSignatures, denials *audit.Failures }

func newAuditor() auditor {
	return auditor{audit.NewFailures("signature"), audit.NewFailures("denied")}
}

func (a auditor) rejected(c *call, f *failure) {
	a.log(f, func() audit.Failure {
		return audit.Failure{By: c.server.backend.KnownKey(c.auth.KeyID).GetId(), From: c.http.From(), Why: f.message}
	})
}

// log logs a call if it failed for its signature, its key's rights, or a limit.
func (a auditor) log(f *failure, describe func() audit.Failure) {
	switch f.kind {
	case kindMissingToken, kindIncompleteSignature, kindInvalidSignature, kindUnrecognizedClient:
		a.badSignatures.Log(describe)
	case kindAccessDenied, kindLimitExceeded:
		a.denials.Log(describe)
	}
}

// describe returns what is to be logged of a change. It shows the input as it was decoded,
// since the body may have padding, repeated members, or names in another case.
func (auditor) describe(c *call, op Operation, scope Scope, in any) (audit.Change, error) {
	change := audit.Change{Table: scope.Table, By: scope.Caller.Id, From: c.http.From()}
	_, change.Call, _ = strings.Cut(op.Target, ".")
	if restore, ok := in.(interface{ Target() string }); ok { // its scope is the table that it copies
		change.Table = restore.Target()
	}
	var err error
	change.Request, err = json.Marshal(in)
	if len(change.Request) > audit.MaxRequest {
		err = item.Invalidf("The parameters of a change may take at most %d bytes", audit.MaxRequest)
	}
	return change, err
}
