package sigv4

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"
)

// MaxSkew is how far a request's date may lie from the verifier's clock. It bounds
// how long a captured request can be replayed, and is what DynamoDB allows.
const MaxSkew = 15 * time.Minute

// maxCachedKeys bounds a Verifier's memory, since any holder of a key can name
// any number of regions. Honest clients need one entry a day for each key.
const maxCachedKeys = 4096

// The ways in which a request can fail to prove who sent it.
var (
	ErrUnsigned  = errors.New("the request is not signed")
	ErrMalformed = errors.New("the Authorization header needs " + algorithm + " with Credential, SignedHeaders and Signature")
	ErrScope     = errors.New("the credential must be scoped to KEY/DAY/REGION/" + service + "/" + terminator + ", with the day of X-Amz-Date")
	ErrDate      = errors.New("the X-Amz-Date header is missing, or is not of the form " + timeLayout)
	ErrCoverage  = errors.New("the signature must cover the headers Host, X-Amz-Date and X-Amz-Target")
	ErrMismatch  = errors.New("the signature does not match the request: check the secret key")
	ErrExpired   = errors.New("signature expired: it is dated more than 15 minutes before the cluster's time")
	ErrPremature = errors.New("signature not yet current: it is dated more than 15 minutes after the cluster's time")
)

// An Authorization is a parsed Authorization header. It shares the header's memory.
type Authorization struct {
	KeyID []byte // the access key that the request claims

	credential    []byte // KeyID, then the scope
	day, region   []byte
	signedHeaders []byte
	signature     []byte
}

// Parse reads an Authorization header.
func Parse(header []byte) (Authorization, error) {
	var a Authorization
	if len(header) == 0 {
		return a, ErrUnsigned
	}
	fields, ok := bytes.CutPrefix(header, []byte(algorithm+" "))
	if !ok {
		return a, ErrMalformed
	}
	for field := range bytes.SplitSeq(fields, []byte(",")) {
		name, value, _ := bytes.Cut(bytes.TrimSpace(field), []byte("="))
		switch string(name) {
		case "Credential":
			a.credential = value
		case "SignedHeaders":
			a.signedHeaders = value
		case "Signature":
			a.signature = value
		}
	}
	if len(a.credential) == 0 || len(a.signedHeaders) == 0 || len(a.signature) == 0 {
		return a, ErrMalformed
	}
	var rest []byte
	a.KeyID, rest, _ = bytes.Cut(a.credential, []byte("/"))
	a.day, rest, _ = bytes.Cut(rest, []byte("/"))
	a.region, rest, _ = bytes.Cut(rest, []byte("/"))
	if len(a.day) != dayLength || string(rest) != service+"/"+terminator {
		return a, ErrScope
	}
	return a, nil
}

// Covers reports whether the signature claims to cover a header, named in lower case.
func (a *Authorization) Covers(header string) bool {
	for name := range bytes.SplitSeq(a.signedHeaders, []byte(";")) {
		if string(name) == header {
			return true
		}
	}
	return false
}

// Headers gives a request's header values by their names in lower case.
//
// A value is verified byte for byte, so that nobody can alter what the server will read and keep the signature.
// The scheme ignores white space around a value and repeated spaces in it, so it must have been through [Normalize].
type Headers interface{ PeekBytes(name []byte) []byte }

// A Verifier checks signatures. The zero Verifier is ready, and safe for concurrent use.
type Verifier struct {
	// Only keys that have verified a request. A credential may be in either place of one pair, so
	// finding it takes no lock, which every core would have to write to.
	keys [maxCachedKeys / 2][2]atomic.Pointer[cachedKey]
}

type cachedKey struct {
	*signingKey
	credential string
}

var placeSeed = maphash.MakeSeed()

func (v *Verifier) places(a *Authorization) *[2]atomic.Pointer[cachedKey] {
	return &v.keys[maphash.Bytes(placeSeed, a.credential)%uint64(len(v.keys))]
}

// Verify checks that a POST of the body to "/" was signed with the secret,
// and returns the date that it was signed with, for CheckDate.
func (v *Verifier) Verify(a *Authorization, secret string, headers Headers, body []byte) (time.Time, error) {
	stamp := headers.PeekBytes(dateHeader)
	signedAt, ok := parseStamp(stamp)
	if !ok {
		return time.Time{}, ErrDate
	}
	if !bytes.HasPrefix(stamp, a.day) {
		return time.Time{}, ErrScope
	}

	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	canonical, err := appendCanonicalHeaders(append((*buffer)[:0], "POST\n/\n\n"...), a.signedHeaders, headers)
	if err != nil {
		return time.Time{}, err
	}
	key, cached := v.key(a, secret)
	if subtle.ConstantTimeCompare(key.sign(appendPayloadHash(canonical, body), stamp), a.signature) != 1 {
		return time.Time{}, ErrMismatch
	}
	if !cached {
		v.remember(a, key)
	}
	return signedAt, nil
}

// CheckDate checks that a request was signed recently.
func CheckDate(signedAt, now time.Time) error {
	switch age := now.Sub(signedAt); {
	case age > MaxSkew:
		return ErrExpired
	case age < -MaxSkew:
		return ErrPremature
	}
	return nil
}

var dateHeader = []byte("x-amz-date")

func (v *Verifier) key(a *Authorization, secret string) (key *signingKey, cached bool) {
	places := v.places(a)
	for i := range places {
		if k := places[i].Load(); k != nil && k.credential == string(a.credential) && k.secret == secret {
			return k.signingKey, true
		}
	}
	return deriveKey(secret, string(a.day), string(a.region)), false
}

// remember drops the older of the pair. A miss costs only microseconds.
func (v *Verifier) remember(a *Authorization, key *signingKey) {
	places := v.places(a)
	places[1].Store(places[0].Swap(&cachedKey{key, string(a.credential)}))
}

// appendCanonicalHeaders insists on ascending names, as the scheme does. That also
// keeps a forger from making us hash one large header thousands of times.
func appendCanonicalHeaders(canonical, signed []byte, headers Headers) ([]byte, error) {
	var previous []byte
	required := 0
	for name := range bytes.SplitSeq(signed, []byte(";")) {
		if bytes.Compare(previous, name) >= 0 || hasUpper(name) {
			return nil, ErrMalformed
		}
		previous = name
		switch string(name) {
		case "host", "x-amz-date", "x-amz-target":
			required++
		}
		canonical = append(append(canonical, name...), ':')
		canonical = append(append(canonical, headers.PeekBytes(name)...), '\n')
	}
	if required != 3 {
		return nil, ErrCoverage
	}
	return append(append(append(canonical, '\n'), signed...), '\n'), nil
}

func hasUpper(name []byte) bool {
	for _, c := range name {
		if 'A' <= c && c <= 'Z' {
			return true
		}
	}
	return false
}

// parseStamp reads timeLayout several times faster than time.Parse. An impossible
// date rolls over into a real one, which is harmless: the text itself is signed.
func parseStamp(s []byte) (t time.Time, ok bool) {
	if len(s) != len(timeLayout) || s[8] != 'T' || s[15] != 'Z' {
		return t, false
	}
	ok = true
	number := func(from, to int) (n int) {
		for _, c := range s[from:to] {
			ok = ok && '0' <= c && c <= '9'
			n = n*10 + int(c-'0')
		}
		return n
	}
	t = time.Date(number(0, 4), time.Month(number(4, 6)), number(6, 8), number(9, 11), number(11, 13), number(13, 15), 0, time.UTC)
	return t, ok
}
