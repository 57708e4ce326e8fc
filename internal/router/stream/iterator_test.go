package stream

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

func TestOnlyATokenThatWasIssuedIsVerified(t *testing.T) {
	table := &wire.Table{Name: strings.Repeat("n", 255), Id: 7, Seed: []byte("sixteen bytes...")}
	it := Iterator{Table: 7, View: wire.Stream_NEW_IMAGE, Shard: second, After: Through(9), Oldest: true, CaughtUpMs: 5}
	claim, _ := ParseToken(it.Token(table))
	if got, ok := claim.Verify(table); !ok || got != it || claim.TableName != table.Name {
		t.Fatalf("%+v came back as %+v", it, got)
	}
	for _, other := range []*wire.Table{{Name: table.Name, Id: 8, Seed: table.Seed}, {Name: table.Name, Id: 7, Seed: []byte("another sixteen.")}} {
		if _, ok := claim.Verify(other); ok {
			t.Errorf("it passes for one of %v", other)
		}
	}
	token, _ := tokenText.DecodeString(it.Token(table))
	for i := range token {
		changed := slices.Clone(token)
		changed[i] ^= 2
		if _, ok := ParseToken(tokenText.EncodeToString(changed)); ok {
			t.Errorf("damage to byte %d went unseen", i)
		}
		if _, ok := ParseToken(tokenText.EncodeToString(token[:i])); ok {
			t.Errorf("its first %d bytes were taken", i)
		}
		if body := changed[:len(token)-crc32.Size]; i < len(body) {
			claim, parsed := ParseToken(tokenText.EncodeToString(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body))))
			if _, verified := claim.Verify(table); parsed && verified {
				t.Errorf("a change to byte %d was verified", i)
			}
		}
	}
}

func TestSequenceNumbersRiseFromParentToChild(t *testing.T) {
	s := &wire.Stream{Eras: []*wire.Era{{Id: 4, Shards: 3, BeganMs: 999}, {Id: 9, Ordinal: 1, Shards: 6, BeganMs: 1000}}}
	for index := range uint32(6) {
		id, parentIndex := ShardID(s.Eras[1], index), Parent(s.Eras[0], s.Eras[1], index)
		if era, found := Find(s, id); era != s.Eras[1] || found != index || parentIndex != index/2 || id <= ShardID(s.Eras[0], 2) || len(id) < 28 {
			t.Fatalf("%s is shard %d of %v, and its parent is %d", id, found, era, parentIndex)
		}
		child, parent := ShardOf(s.Eras[1], index), ShardOf(s.Eras[0], parentIndex)
		at := history.Position{TimestampUs: 1_800_000_000_000_000, Home: child.Hashes().Last}
		_, parentsEnd := parent.Sequences()
		starting, ending := child.Sequences()
		number := string(child.AppendSequence(nil, at))
		if got, ok := child.ParseSequence(number); !ok || got != at || len(number) != 40 || !slices.IsSorted([]string{parentsEnd, starting, number, ending}) {
			t.Errorf("%v is %s, and comes back as %v", at, number, got)
		}
		for _, other := range []Shard{parent, ShardOf(s.Eras[1], index^1)} {
			if _, ok := other.ParseSequence(number); ok {
				t.Errorf("%v takes %s", other, number)
			}
		}
	}
	if era, _ := Find(s, ShardID(s.Eras[0], 3)); era != nil {
		t.Error("an era has a shard past its last")
	}
	if got := Before(history.Position{TimestampUs: 5}); got != (history.Position{TimestampUs: 4, Home: math.MaxUint64}) {
		t.Error(got)
	}
}
