package dynamo

import (
	"strings"

	"heatsink/internal/router/audit"
	"heatsink/internal/router/dynamo/request"
)

// An auditor picks out the calls that belong in the audit log.
type auditor struct{ badSignatures, denials *audit.Failures }

func newAuditor() auditor {
	return auditor{audit.NewFailures("signature"), audit.NewFailures("denied")}
}

// rejected logs a call if it failed for its signature, its key's rights, or a limit.
func (a auditor) rejected(c *call, f *failure) {
	log := a.denials
	switch f.kind {
	case kindMissingToken, kindIncompleteSignature, kindInvalidSignature, kindUnrecognizedClient:
		log = a.badSignatures
	case kindAccessDenied, kindLimitExceeded:
	default:
		return
	}
	log.Log(func() audit.Failure {
		return audit.Failure{By: c.server.backend.KnownKey(c.auth.KeyID).GetId(), From: c.http.From(), Why: f.message}
	})
}

// changed logs a call that made a change, or may have.
func (auditor) changed(c *call, op Operation, scope Scope, in any, unknown bool) {
	change := audit.Change{Table: scope.Table, By: scope.Caller.Id, From: c.http.From(), Request: c.body, Unknown: unknown}
	_, change.Call, _ = strings.Cut(op.Target, ".")
	if restore, ok := in.(*request.RestoreTableFromBackup); ok { // its scope is the backup's table
		change.Table = restore.TargetTableName
	}
	change.Log()
}
