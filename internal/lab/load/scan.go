package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
)

// ScanAll reads the whole of a stream's first table, whose keys must be those from zero up to the given number.
// It returns a sample for each item, as if that had been read alone. One that is missing, repeated or garbled is Wrong.
func ScanAll(ctx context.Context, target Target, plan *Plan, stream *Stream, keys int) (Record, error) {
	c := client.New(target.Endpoints, target.AccessKey, target.SecretKey)
	defer c.Close()
	segments := make([][]Sample, scanSegments)
	group, ctx := errgroup.WithContext(ctx)
	for i := range segments {
		group.Go(func() (err error) {
			segments[i], err = scanSegment(ctx, c, plan, stream, i)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Record{}, err
	}
	g := generator{Job: Job{Plan: *plan}}
	g.record.Samples = slices.Concat(segments...)
	seen := make([]bool, keys)
	for i := range g.record.Samples {
		s := &g.record.Samples[i]
		switch {
		case int(s.Key) >= keys: // another stream's
			s.Kind, s.Outcome = Scan, client.Done
		case s.Outcome == client.Wrong:
			g.condemn(s, errors.New("scanned a value that was never written"))
		case seen[s.Key]:
			g.condemn(s, errors.New("scanned twice"))
		default:
			seen[s.Key] = true
		}
	}
	for key, found := range seen {
		if !found {
			missing := Sample{Table: uint32(stream.Table), Key: uint32(key)}
			g.condemn(&missing, errors.New("missing from a scan"))
			g.record.Samples = append(g.record.Samples, missing)
		}
	}
	return g.record, nil
}

// scanSegment only searches each page for its values, since decoding it would cost more than the scan.
func scanSegment(ctx context.Context, c *client.Client, plan *Plan, stream *Stream, segment int) (found []Sample, err error) {
	var got client.Answer
	var scratch []byte
	var from json.RawMessage
	for progressed := time.Now(); ctx.Err() == nil; {
		request := map[string]any{"TableName": plan.Tables[stream.Table], "ConsistentRead": true, "Segment": segment, "TotalSegments": scanSegments}
		if from != nil {
			request["ExclusiveStartKey"] = from
		}
		body, _ := json.Marshal(request) // it can't fail
		c.Send(client.Request{Router: segment, Target: client.Dynamo + "Scan", Body: body}, &got)
		if got.Outcome != client.Done {
			if !got.Outcome.Retryable() || time.Since(progressed) > fillPatience {
				return nil, fmt.Errorf("scanning %s: %w", plan.Tables[stream.Table], got.Err())
			}
			time.Sleep(fillPause)
			continue
		}
		progressed = time.Now()
		for _, rest := range bytes.Split(got.Body(), []byte(`"data":{"S":"`))[1:] {
			value, _, _ := bytes.Cut(rest, []byte(`"`))
			s := Sample{Table: uint32(stream.Table), Key: stampedKey(value), Outcome: client.Done}
			if !readValue(&s, value, sizeOf(s.Key, stream.Sizes), &scratch) {
				s.Outcome = client.Wrong
			}
			found = append(found, s)
		}
		_, last, more := bytes.Cut(got.Body(), []byte(`"LastEvaluatedKey":`))
		if !more {
			return found, nil
		}
		if err := json.NewDecoder(bytes.NewReader(last)).Decode(&from); err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// stampedKey returns the key that a value says it belongs to, or zero if it says none.
func stampedKey(value []byte) uint32 {
	var key [4]byte
	if len(value) >= stampSize {
		_, _ = hex.Decode(key[:], value[stampSize-2*len(key):stampSize]) // readValue will object
	}
	return binary.BigEndian.Uint32(key[:])
}
