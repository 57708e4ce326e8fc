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
	const signedHeaders = "host;x-amz-date;x-amz-target"
	stamp := now.UTC().Format(timeLayout)
	key := s.key.Load()
	if key == nil || key.scope[:dayLength] != stamp[:dayLength] {
		key = deriveKey(s.secret, stamp[:dayLength], signingRegion)
		s.key.Store(key)
	}

	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	canonical := (*buffer)[:0]
	for _, part := range []string{"POST\n/\n\nhost:", host, "\nx-amz-date:", stamp, "\nx-amz-target:", target, "\n\n" + signedHeaders + "\n"} {
		canonical = append(canonical, part...)
	}
	signature := key.sign(appendPayloadHash(canonical, body), []byte(stamp))

	header.Set("Content-Type", ContentType)
	header.Set("X-Amz-Target", target)
	header.Set("X-Amz-Date", stamp)
	header.Set("Authorization", algorithm+" Credential="+s.id+"/"+key.scope+", SignedHeaders="+signedHeaders+", Signature="+string(signature))
}
