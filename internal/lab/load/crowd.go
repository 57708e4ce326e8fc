package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/cli/client"
)

const (
	// SortKey is the name of the number that is the sort key of a Sorted plan's tables.
	SortKey = "sk"
	// TopEntries is the length of a Top's page.
	TopEntries = 100
)

// appendJoin writes all of a Join but its key. Each names its player, so no two requests are the same.
func appendJoin(b []byte, r *Request) []byte {
	return fmt.Appendf(b, `"UpdateExpression":"SET newest = :me ADD taken :one","ConditionExpression":"attribute_not_exists(taken) OR taken < :seats","ReturnValues":"UPDATED_NEW",`+
		`"ExpressionAttributeValues":{":one":{"N":"1"},":seats":{"N":"1000000000"},":me":{"N":"%d"}},"Key":{`, uint32(r.Version))
}

func appendTop(b []byte, r *Request) []byte {
	return fmt.Appendf(b, `{"TableName":"%s","ConsistentRead":true,"ScanIndexForward":false,"Limit":%d,`+
		`"KeyConditionExpression":"pk = :key","ExpressionAttributeValues":{":key":{"S":"%s"}}}`, r.Table, TopEntries, r.Key)
}

// appendSortKey gives a Score an item of its own, and leaves all other requests the key's first.
func appendSortKey(b []byte, r *Request) []byte {
	switch {
	case r.Kind == Score:
		return fmt.Appendf(b, `"`+SortKey+`":{"N":"%d"},`, r.Version)
	case r.Sorted:
		return append(b, `"`+SortKey+`":{"N":"0"},`...)
	}
	return b
}

// FillBoard gives a key enough entries of this size for a Top. Every Score that follows ranks above them.
func FillBoard(ctx context.Context, store Store, plan *Plan, key uint32, size int) error {
	call := store.Caller()
	for i := range uint64(TopEntries) {
		s := Sample{Version: filledVersion + 1 + i, Key: key}
		err := insist(ctx, call, &Request{
			Kind: Score, Table: plan.Tables[0], Key: appendKeyName(nil, key), Version: s.Version, Value: appendValue(nil, &s, size), ID: appendRequestID(nil, plan.Seed, s.Version),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// crowdAnswers keeps what Joins and Tops were told, which is too much for their samples.
// Its checks need all the Joins and Scores of a key, so one generator must send them.
type crowdAnswers struct {
	seats sync.Map // by the Join's version
	pages sync.Map // of each different answer, by its digest: a function that returns its entries' versions
}

// take checks what can be checked of one answer alone. A Top's sample gets the answer's digest for its version.
func (a *crowdAnswers) take(s *Sample, body []byte, size int) error {
	if s.Kind == Join {
		text, _ := stringAfter(body, `"taken":{"N":"`)
		seat, err := strconv.ParseUint(string(text), 10, 64)
		if first, _ := a.seats.LoadOrStore(s.Version, seat); err != nil || first != seat {
			return fmt.Errorf("a player got no seat, or two: %.200s", body)
		}
		return nil
	}
	s.Version = xxhash.Sum64(body)
	// Whoever calls this first waits until it has run, and so does the owner of the body.
	page, _ := a.pages.LoadOrStore(s.Version, sync.OnceValues(func() ([]uint64, error) { return readPage(*s, body, size) }))
	_, err := page.(func() ([]uint64, error))()
	return err
}

func readPage(entry Sample, body []byte, size int) (versions []uint64, err error) {
	var page struct {
		Items []struct{ Pk, Sk, Data struct{ S, N string } }
	}
	if err := json.Unmarshal(body, &page); err != nil || len(page.Items) != TopEntries {
		return nil, errors.Join(err, fmt.Errorf("a page has %d entries", len(page.Items)))
	}
	var scratch []byte
	for i, it := range page.Items {
		sound := readValue(&entry, []byte(it.Data.S), size, &scratch) && it.Pk.S == KeyName(entry.Key) && it.Sk.N == strconv.FormatUint(entry.Version, 10)
		if !sound || i > 0 && entry.Version >= versions[i-1] {
			return nil, fmt.Errorf("entry %d of a page was never written, or is out of order: %v", i, it)
		}
		versions = append(versions, entry.Version)
	}
	return versions, nil
}

// auditSeats condemns a seat that was given twice, is beyond all who can have joined, or comes before one that had been given before it was asked for.
func (a *crowdAnswers) auditSeats(samples []Sample, condemn func(*Sample, error)) {
	spans, _ := index(samples, Join)
	holders := map[uint64]*Sample{}
	for i := range samples {
		s := &samples[i]
		if s.Kind != Join || s.Outcome != client.Done {
			continue
		}
		told, _ := a.seats.Load(s.Version)
		seat := told.(uint64)
		if rival := holders[seat]; seat > uint64(len(spans)) || rival != nil && rival.Version != s.Version {
			condemn(s, fmt.Errorf("seat %d was given twice, or is beyond the %d who asked", seat, len(spans)))
		}
		holders[seat] = s
	}
	latestAsked := -never
	for seat := range uint64(len(spans)) {
		if s := holders[seat+1]; s != nil {
			if spans[s.Version].acknowledged < latestAsked {
				condemn(s, fmt.Errorf("seat %d was given before a lower one was asked for", seat+1))
			}
			latestAsked = max(latestAsked, spans[s.Version].sent)
		}
	}
}

// auditPages condemns a page that has an entry which was refused or not yet sent, or lacks one that had been acknowledged before it was asked for.
func (a *crowdAnswers) auditPages(samples []Sample, condemn func(*Sample, error)) {
	spans, _ := index(samples, Score)
	valid := map[uint64]span{} // a page must be answered after the first time, and asked for before the second
	a.pages.Range(func(digest, page any) bool {
		versions, _ := page.(func() ([]uint64, error))()
		valid[digest.(uint64)] = validity(versions, spans)
		return true
	})
	for i := range samples {
		s := &samples[i]
		if times := valid[s.Version]; s.Kind == Top && s.Outcome == client.Done && (s.Done < times.sent || times.acknowledged < s.Sent) {
			condemn(s, errors.New("a page has an entry too soon, or lacks one that had been acknowledged"))
		}
	}
}

// validity returns when the last of a page's entries was sent, and when the first that it lacks was acknowledged.
func validity(page []uint64, scores map[uint64]span) span {
	times, unexplained := span{-never, never}, 0
	for _, version := range page {
		if version > filledVersion+TopEntries {
			unexplained++
		}
	}
	for version, score := range scores {
		at, shown := slices.BinarySearchFunc(page, version, func(a, b uint64) int { return cmp.Compare(b, a) })
		if shown {
			times.sent, unexplained = max(times.sent, score.sent), unexplained-1
		} else if at < len(page) {
			times.acknowledged = min(times.acknowledged, score.acknowledged)
		}
	}
	if unexplained > 0 {
		times.sent = never
	}
	return times
}
