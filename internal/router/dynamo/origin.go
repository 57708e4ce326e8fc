package dynamo

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

const (
	// The headers that can hold a request ID.
	ownIDHeader, sdkIDHeader = "x-heatsink-request-id", "amz-sdk-invocation-id"
	// maxRequestID bounds an ID, which is stored with the write. A UUID takes 36 bytes.
	maxRequestID = 128
	// dateStep is how exactly a signature is dated. A retry that is signed this much later has a later date.
	dateStep = time.Second
)

// errUnsignedID is for a write that whoever saw it could apply again. Its signature can't stand in for an ID,
// since two honest writes that are alike, and in one second, have the same.
var errUnsignedID = obstacle(kindValidation, "This router has no TLS, so it takes only writes with a signed request ID: any other could be captured and applied twice. "+
	"Either serve TLS (heatsink router --tls-cert and --tls-key); "+
	"or set the header X-Heatsink-Request-Id before the request is signed (in boto3: client.meta.events.register('before-call.dynamodb', "+
	"lambda model, params, **_: None if model.name == 'TransactWriteItems' else params['headers'].update({'X-Heatsink-Request-Id': str(uuid.uuid4())}))); "+
	"or, if nobody can capture requests on their way to the router, start it with --private-network")

var errNoID = obstacle(kindValidation, "This write has no request ID, so a retry of it would apply twice. "+
	"Either use a current AWS SDK, which sends amz-sdk-invocation-id; "+
	"or set the header X-Heatsink-Request-Id, to a value that is new for each write and the same for its retries; "+
	"or, if your writes are safe to repeat, start the router with --accept-writes-without-id")

// errEarlierTable is a refusal, since an honest client's retry is signed anew.
var errEarlierTable = &refusal{
	reason: wire.Refusal_UNREACHABLE, retryAfterMs: uint32(dateStep.Milliseconds()),
	detail: "The write may be a late copy of one to an earlier table of this name. " +
		"If it is a new write, sign it anew under a new request ID, and check the client's clock",
}

var errIDBeforeRestore = rejection(kindValidation,
	"The request ID is a UUIDv7 from before the table was restored without its request IDs, so its result may have been forgotten. This attempt had no effect; an earlier one may have")

// identifyWrite gives a write all that its attempts are told apart by. It fails for what may be a late copy.
func identifyWrite(c *call, t *table, write *wire.Request, id []byte) error {
	if err := cmp.Or(checkTableID(c, t), readImporter(c.http.Header.Get(importerHeader), write)); err != nil {
		return err
	}
	write.RequestId, write.SignedMs, write.RandomId, write.MayRepeat = id, c.signedMs, isRandomID(c, id), mayRepeat(c)
	return cmp.Or(checkRestored(t.Meta(), write), checkEarlier(t.EarlierWrites(), write))
}

// checkEarlier refuses a write that an earlier table of the same name may have taken, or that was rejected for want of a table.
func checkEarlier(earlier *wire.EarlierWrites, write *wire.Request) error {
	if latecopy.BarsCopy(earlier, write) {
		return errEarlierTable
	}
	return nil
}

// checkRestored stops whatever may repeat a write that the table was restored with, and whose request ID it lacks.
func checkRestored(meta *wire.Table, write *wire.Request) error {
	if why := latecopy.WhyReadOnly(meta, write.SignedMs); why != "" {
		return &refusal{reason: wire.Refusal_UNREACHABLE, retryAfterMs: uint32(dateStep.Milliseconds()), detail: why}
	}
	if last := latecopy.LastUnknownUUID(meta); last != 0 { // its partitions know that too, unless an earlier release loaded them
		if date, ok := latecopy.UUIDDate(write.RequestId, write.RandomId); ok && date <= last {
			return errIDBeforeRestore
		}
	}
	return nil
}

// clientsID returns the ID that the client gave its request, if it gave one. It points into the request.
//
// An unsigned header never overrides a signed one, or whoever saw a request could apply it again under a new ID.
func clientsID(c *call) (id []byte, signed bool, _ error) {
	for _, header := range [...]string{ownIDHeader, sdkIDHeader, phpIDHeader} {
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

// isRandomID reports whether the ID has no date, whatever it looks like. The AWS SDK for Java sets no version in its UUIDs, so one in 64 looks
// like a UUIDv7. Anybody can alter the header that tells so, but the ID stays the same, and the signature's date still bars late copies.
func isRandomID(c *call, id []byte) bool {
	javas := bytes.Equal(id, c.http.Header.Get(sdkIDHeader)) && bytes.Contains(c.http.Header.Get("user-agent"), []byte("aws-sdk-java"))
	return javas || latecopy.OnlyLooksDated(id, c.signedMs)
}

// originOf returns what control knows a change by. The same ID with other contents is another change.
func originOf(c *call, target string) (*wire.Origin, error) {
	id, signed, err := clientsID(c)
	contents := digest([]byte(c.caller.Id), []byte(target), c.body)
	origin := &wire.Origin{By: c.caller.Id, Caller: c.caller.Id, CallerFingerprint: c.caller.Fingerprint(), SignedMs: c.signedMs, Private: c.server.private}
	if id != nil {
		origin.Id, origin.SharedId = digest(contents, id), digest([]byte("any key"), []byte(target), c.body, id)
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
