package dynamo

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

const (
	// maxRequestID bounds an ID, which is stored with the write. A UUID takes 36 bytes.
	maxRequestID = 128
	// dateStep is how exactly a signature is dated. A retry that is signed this much later has a later date.
	dateStep = time.Second
)

// errUnsignedID is for a write that whoever saw it could apply again. Its signature can't stand in for an ID,
// since two honest writes that are alike, and in one second, have the same.
var errUnsignedID = rejection(kindValidation, "This router has no TLS, so it takes only writes with a signed request ID: any other could be captured and applied twice. "+
	"Either serve TLS (heatsink router --tls-cert and --tls-key); "+
	"or set the header X-Heatsink-Request-Id before the request is signed (in boto3: client.meta.events.register('before-call.dynamodb', "+
	"lambda params, **_: params['headers'].update({'X-Heatsink-Request-Id': str(uuid.uuid4())}))); "+
	"or, if nobody can capture requests on their way to the router, start it with --private-network")

// errEarlierTable is a refusal, since an honest client's retry is signed anew.
var errEarlierTable = &refusal{
	reason: wire.Refusal_UNREACHABLE, retryAfterMs: uint32(dateStep.Milliseconds()),
	detail: "The write may be a late copy of one to an earlier table of this name, or a retry of one that this table was restored with. " +
		"If it is a new write, sign it anew under a new request ID, and check the client's clock",
}

// clientsID returns the ID that the client gave its request, if it gave one. It points into the request.
//
// An unsigned header never overrides a signed one, or whoever saw a request could apply it again under a new ID.
func clientsID(c *call) (id []byte, signed bool, _ error) {
	const own, sdks = "x-heatsink-request-id", "amz-sdk-invocation-id"
	for _, header := range [...]string{own, sdks} {
		value := c.http.Header.Get(header)
		if len(value) == 0 || signed {
			continue
		}
		if covered := c.auth.Covers(header); covered || id == nil {
			id, signed = value, covered
		}
	}
	if len(id) > maxRequestID {
		return nil, false, item.Invalidf("A request ID may have at most %d bytes", maxRequestID)
	}
	return id, signed, nil
}

// originOf returns what control knows a change by. The same ID with other contents is another change.
func originOf(c *call, target string) (*wire.Origin, error) {
	id, signed, err := clientsID(c)
	contents := digest([]byte(c.caller.Id), []byte(target), c.body)
	origin := &wire.Origin{By: c.caller.Id, SignedMs: c.signedMs, Private: c.server.private}
	if id != nil {
		origin.Id = digest(contents, id)
	}
	if id == nil || !signed && !c.server.private {
		origin.Contents = contents
	}
	return origin, err
}

func digest(parts ...[]byte) []byte {
	sum := sha256.New()
	for _, part := range parts {
		sum.Write(binary.AppendUvarint(nil, uint64(len(part))))
		sum.Write(part)
	}
	return sum.Sum(nil)[:16]
}
