package sigv4

import (
	"strconv"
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
	s.sign(header, host, target, identity{own: id}, body, now)
}

// SignWriteTo is SignWrite, and does the same for X-Heatsink-Table-Id and X-Heatsink-Importer.
func (s *Signer) SignWriteTo(header HeaderSetter, host, target, id, tableID, importer string, body []byte, now time.Time) {
	s.sign(header, host, target, identity{own: id, table: tableID, importer: importer}, body, now)
}

// SignAsSDK is SignWrite for a write that has only what an AWS SDK gives it: the ID of the call, and which attempt this is, from 1.
func (s *Signer) SignAsSDK(header HeaderSetter, host, target, id string, attempt int, body []byte, now time.Time) {
	s.sign(header, host, target, identity{invocation: id, count: "attempt=" + strconv.Itoa(attempt)}, body, now)
}

// An identity holds the values of the headers that tell writes apart. Those that are empty are left out.
type identity struct{ invocation, count, own, table, importer string }

func (s *Signer) sign(header HeaderSetter, host, target string, id identity, body []byte, now time.Time) {
	stamp := now.UTC().Format(timeLayout)
	key := s.key.Load()
	if key == nil || key.scope[:dayLength] != stamp[:dayLength] {
		key = deriveKey(s.secret, stamp[:dayLength], signingRegion)
		s.key.Store(key)
	}

	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	canonical, names := append((*buffer)[:0], "POST\n/\n\n"...), make([]byte, 0, 128)
	for _, field := range [...]struct{ name, value string }{ // in the order of their names
		{"amz-sdk-invocation-id", id.invocation}, {"amz-sdk-request", id.count},
		{"host", host}, {"x-amz-date", stamp}, {"x-amz-target", target},
		{"x-heatsink-importer", id.importer}, {"x-heatsink-request-id", id.own}, {"x-heatsink-table-id", id.table},
	} {
		if field.value == "" {
			continue
		}
		canonical = append(append(canonical, field.name...), ':')
		canonical = append(append(canonical, Normalize([]byte(field.value))...), '\n')
		if names = append(append(names, ';'), field.name...); field.name != "host" {
			header.Set(field.name, field.value)
		}
	}
	names = names[1:]
	canonical = append(append(append(canonical, '\n'), names...), '\n')
	signature := key.sign(appendPayloadHash(canonical, body), []byte(stamp))

	header.Set("Content-Type", ContentType)
	header.Set("Authorization", algorithm+" Credential="+s.id+"/"+key.scope+", SignedHeaders="+string(names)+", Signature="+string(signature))
}
