package sigv4

import (
	"sync/atomic"
	"time"
)

// ContentType is the media type of DynamoDB's requests and responses.
const ContentType = "application/x-amz-json-1.0"

// signingRegion is the region that a Signer names. Routers accept any.
const signingRegion = "local"

// A Signer signs requests under one access key. It is safe for concurrent use.
type Signer struct {
	id, secret string
	key        atomic.Pointer[signingKey] // for the day of the latest request
}

// NewSigner returns a Signer for the access key.
func NewSigner(id, secret string) *Signer { return &Signer{id: id, secret: secret} }

// A HeaderSetter is the header of a request, from net/http or from fasthttp.
type HeaderSetter interface{ Set(name, value string) }

// Sign sets Content-Type, X-Amz-Target, X-Amz-Date and Authorization for a POST
// of the body to "/". The host must be the request's Host header, port included.
// A target looks like "DynamoDB_20120810.GetItem". Other headers go unsigned.
func (s *Signer) Sign(header HeaderSetter, host, target string, body []byte, now time.Time) {
	s.SignWrite(header, host, target, "", body, now)
}

// SignWrite is Sign, and also sets and signs X-Heatsink-Request-Id unless the ID is empty.
// Were it left unsigned, whoever saw the request could apply it again under another.
func (s *Signer) SignWrite(header HeaderSetter, host, target, id string, body []byte, now time.Time) {
	s.SignWriteTo(header, host, target, id, "", body, now)
}

// SignWriteTo is SignWrite, and does the same for X-Heatsink-Table-Id.
func (s *Signer) SignWriteTo(header HeaderSetter, host, target, id, tableID string, body []byte, now time.Time) {
	stamp := now.UTC().Format(timeLayout)
	key := s.key.Load()
	if key == nil || key.scope[:dayLength] != stamp[:dayLength] {
		key = deriveKey(s.secret, stamp[:dayLength], signingRegion)
		s.key.Store(key)
	}

	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	canonical := (*buffer)[:0]
	for _, part := range []string{"POST\n/\n\nhost:", host, "\nx-amz-date:", stamp, "\nx-amz-target:", target} {
		canonical = append(canonical, part...)
	}
	signedHeaders := "host;x-amz-date;x-amz-target"
	if id != "" {
		signedHeaders = "host;x-amz-date;x-amz-target;x-heatsink-request-id"
		canonical = append(canonical, "\nx-heatsink-request-id:"...)
		canonical = append(canonical, Normalize([]byte(id))...)
		header.Set("X-Heatsink-Request-Id", id)
	}
	if tableID != "" {
		signedHeaders += ";x-heatsink-table-id"
		canonical = append(canonical, "\nx-heatsink-table-id:"...)
		canonical = append(canonical, Normalize([]byte(tableID))...)
		header.Set("X-Heatsink-Table-Id", tableID)
	}
	canonical = append(append(append(canonical, "\n\n"...), signedHeaders...), '\n')
	signature := key.sign(appendPayloadHash(canonical, body), []byte(stamp))

	header.Set("Content-Type", ContentType)
	header.Set("X-Amz-Target", target)
	header.Set("X-Amz-Date", stamp)
	header.Set("Authorization", algorithm+" Credential="+s.id+"/"+key.scope+", SignedHeaders="+signedHeaders+", Signature="+string(signature))
}
