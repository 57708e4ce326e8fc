// Package sigv4 signs and verifies requests with AWS Signature Version 4, as far
// as DynamoDB's protocol uses it: a POST with the signature in its headers.
//
// Every request pays for this, refused ones included, so it is built to do the
// least hashing that the scheme allows and to allocate nothing. A signing key
// takes four HMACs to derive and changes once a day, so both sides keep it.
package sigv4

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"sync"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	service    = "dynamodb"
	terminator = "aws4_request"
	timeLayout = "20060102T150405Z"
	dayLength  = len("20060102")
)

// A signingKey is a secret narrowed to one day and region.
type signingKey struct {
	scope  string    // day/region/service/terminator
	macs   sync.Pool // of hash.Hash; a reused HMAC skips hashing its padded key twice
	secret string    // what it was derived from
}

func deriveKey(secret, day, region string) *signingKey {
	key := []byte("AWS4" + secret)
	for _, part := range []string{day, region, service, terminator} {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	k := &signingKey{scope: day + "/" + region + "/" + service + "/" + terminator, secret: secret}
	k.macs.New = func() any { return hmac.New(sha256.New, key) }
	return k
}

// sign returns the signature of a canonical request, in hex. It overwrites the
// request, whose memory the result shares.
func (k *signingKey) sign(canonical, stamp []byte) []byte {
	digest := sha256.Sum256(canonical)
	text := append(canonical[:0], algorithm+"\n"...)
	text = append(append(text, stamp...), '\n')
	text = append(append(text, k.scope...), '\n')
	text = hex.AppendEncode(text, digest[:])

	mac := k.macs.Get().(hash.Hash)
	mac.Write(text)
	copy(digest[:], mac.Sum(text[:0]))
	mac.Reset()
	k.macs.Put(mac)
	return hex.AppendEncode(text[:0], digest[:])
}

// Normalize returns a header's value as it is signed: with no spaces or tabs around it, and each run of spaces as one.
// It works in place, and pads what it frees with spaces, so the text can be parsed again with the same result.
func Normalize(value []byte) []byte {
	// For each field of each request, bytes.Trim would build a set of these two.
	for len(value) > 0 && isBlank(value[0]) {
		value = value[1:]
	}
	for len(value) > 0 && isBlank(value[len(value)-1]) {
		value = value[:len(value)-1]
	}
	if !bytes.Contains(value, []byte("  ")) {
		return value
	}
	kept := 1
	for _, c := range value[1:] {
		if c != ' ' || value[kept-1] != ' ' {
			value[kept] = c
			kept++
		}
	}
	for i := kept; i < len(value); i++ {
		value[i] = ' '
	}
	return value[:kept]
}

func isBlank(c byte) bool { return c == ' ' || c == '\t' }

// appendPayloadHash ends a canonical request.
func appendPayloadHash(canonical, body []byte) []byte {
	digest := sha256.Sum256(body)
	return hex.AppendEncode(canonical, digest[:])
}

// scratch holds buffers for canonical requests.
var scratch = sync.Pool{New: func() any { return new(make([]byte, 0, 1024)) }}
