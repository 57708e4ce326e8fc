package stream

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// An Iterator is a place in a shard.
type Iterator struct {
	Table uint64
	View  wire.Stream_View
	Shard
	After history.Position
	// Oldest says that records after the position which have been trimmed are to be skipped. Otherwise they are an error.
	Oldest bool
	// ForgivenUs is set if the oldest records that were left came before others that were gone, as wrong clocks or a raised retention can leave them.
	// What had been trimmed by this timestamp is no error, and the records that it had outlived are passed over.
	ForgivenUs uint64
	// CaughtUpMs is the date at which a poll that left nothing to read returned it, or zero.
	CaughtUpMs int64
}

// A token is an iterator as clients have it:
//
//	format, iterator, table's name, signature, checksum
//
// The signature is keyed with the table's seed, so no token can be made or changed outside the cluster. The checksum tells
// one that was damaged on its way from one whose table is gone, which consumers take for the end of the shard.
const (
	tokenFormat    = 1
	signatureBytes = 16
	maxToken       = 2048 // DynamoDB's limit
)

var (
	iteratorBytes = binary.Size(Iterator{})
	tokenText     = base64.RawURLEncoding.Strict()
)

// Token returns the iterator as clients have it.
func (it Iterator) Token(table *wire.Table) string {
	token, _ := binary.Append([]byte{tokenFormat}, binary.BigEndian, it) // every field has a fixed size
	token = append(token, table.Name...)
	token = append(token, sign(token, table.Seed)...)
	return tokenText.EncodeToString(binary.BigEndian.AppendUint32(token, crc32.ChecksumIEEE(token)))
}

func sign(text, seed []byte) []byte {
	mac := hmac.New(sha256.New, seed)
	mac.Write(text)
	return mac.Sum(nil)[:signatureBytes]
}

// A Claim is a token that has yet to be verified.
type Claim struct {
	TableName string
	TableID   uint64

	iterator          Iterator
	signed, signature []byte
}

// ParseToken fails for any text that is not in the form of a token.
func ParseToken(text string) (c Claim, ok bool) {
	if len(text) > maxToken {
		return c, false
	}
	token, err := tokenText.DecodeString(text)
	end := len(token) - crc32.Size
	if err != nil || end-signatureBytes <= 1+iteratorBytes || token[0] != tokenFormat || binary.BigEndian.Uint32(token[end:]) != crc32.ChecksumIEEE(token[:end]) {
		return c, false
	}
	c.signed, c.signature = token[:end-signatureBytes], token[end-signatureBytes:end]
	err = binary.Read(bytes.NewReader(c.signed[1:]), binary.BigEndian, &c.iterator)
	c.TableName, c.TableID = string(c.signed[1+iteratorBytes:]), c.iterator.Table
	return c, err == nil
}

// Verify returns the iterator, if the token was made for this table.
func (c Claim) Verify(table *wire.Table) (Iterator, bool) {
	return c.iterator, c.TableID == table.Id && hmac.Equal(c.signature, sign(c.signed, table.Seed))
}
