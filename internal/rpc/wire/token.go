package wire

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// ClaimPatience is how long a transaction waits for its claims. It is well under the age at which nodes take a lock for abandoned.
const ClaimPatience = 250 * time.Millisecond

// claimed is what a claim records. Any result would do but an empty one.
var claimed, _ = (&WriteResult{Status: WriteResult_BLAMELESS}).MarshalVT()

// TokenClaim returns the probe that files the token of a transaction's write under the token's own hash, with the transaction's digest.
func TokenClaim(write *Request, digest uint64) *Request {
	return &Request{
		Kind: Request_PROBE, Hash: xxhash.Sum64(write.RequestId), RequestId: write.RequestId, SignedMs: write.SignedMs, RandomId: write.RandomId,
		Bar: Refusal_BUSY, BarResult: claimed, Digest: digest,
	}
}

// TokenIsTaken reports whether the reply to a claim shows another transaction under its token.
func (r *Reply) TokenIsTaken() bool {
	var result WriteResult
	return result.UnmarshalVT(r.Body) == nil && result.Message == TokenReused
}
