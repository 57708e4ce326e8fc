package scale

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"heatsink/internal/rpc/sigv4"
)

const (
	readShare = 0.7
	// maxBacklog is how many requests may wait for a connection. Any more are never sent, and show as a lower rate.
	maxBacklog    = 4096
	clientTimeout = 10 * time.Second
	players       = 12e6
)

// A load is strong reads and puts of 500 bytes, on a random schedule. It is far cheaper than package load's, and records less.
type load struct {
	endpoint         string
	signer           *sigv4.Signer
	tables           zipf
	rate             float64
	connections      int
	warmUp, measured time.Duration // the rate rises over the first half of the warm-up
}

type outcome int

const (
	unanswered outcome = iota
	served
	refused
	wrong
)

type sample struct {
	outcome              outcome
	sent, took, inRouter time.Duration // the last by its Server-Timing
}

// run returns the samples of the requests that were sent after the warm-up.
func (l load) run(ctx context.Context) []sample {
	due, samples := make(chan struct{}, maxBacklog), make([][]sample, l.connections)
	var sending sync.WaitGroup
	start := time.Now()
	for i := range samples {
		sending.Go(func() {
			c := caller{load: l}
			defer c.hangUp()
			for range due {
				if s := c.call(start); s.sent >= l.warmUp && s.sent < l.warmUp+l.measured {
					samples[i] = append(samples[i], s)
				}
			}
		})
	}
	for next := time.Duration(0); next < l.warmUp+l.measured && ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		for now := time.Since(start); next <= now; next += exponential(time.Duration(1e9 / l.rate / min(1, 0.1+2*float64(next+1)/float64(l.warmUp+1)))) {
			select {
			case due <- struct{}{}:
			default:
			}
		}
	}
	close(due)
	sending.Wait()
	return slices.Concat(samples...)
}

// A caller has one connection.
type caller struct {
	load
	conn       net.Conn
	in         *bufio.Reader
	text, body []byte
}

// Set adds a header, for the signer.
func (c *caller) Set(name, value string) {
	c.text = append(append(append(append(c.text, name...), ": "...), value...), "\r\n"...)
}

func (c *caller) hangUp() {
	if c.conn != nil {
		_ = c.conn.Close() // nothing more is wanted of it
		c.conn = nil
	}
}

func (c *caller) call(start time.Time) (s sample) {
	reads := rand.Float64() < readShare
	c.compose(reads)
	s.sent = time.Since(start)
	if err := c.exchange(&s); err != nil {
		s.outcome = unanswered
		c.hangUp()
	} else if s.outcome == served && reads != bytes.Contains(c.body, []byte(value)) {
		s.outcome = wrong
	}
	s.took = time.Since(start) - s.sent
	return s
}

func (c *caller) compose(reads bool) {
	table, key := tableName(c.tables.draw(rand.Float64())), rand.IntN(players)
	target, id := "DynamoDB_20120810.GetItem", ""
	if reads {
		c.body = fmt.Appendf(c.body[:0], `{"TableName":"%s","ConsistentRead":true,"Key":{"pk":{"S":"player-%08d"}}}`, table, key)
	} else {
		target, id = "DynamoDB_20120810.PutItem", strconv.FormatUint(rand.Uint64(), 16)
		c.body = fmt.Appendf(c.body[:0], `{"TableName":"%s","Item":{"pk":{"S":"player-%08d"},"v":{"S":"%s"}}}`, table, key, value)
	}
	c.text = fmt.Appendf(c.text[:0], "POST / HTTP/1.1\r\nHost: %s\r\nX-Heatsink-Timing: 1\r\nContent-Length: %d\r\n", c.endpoint, len(c.body))
	c.signer.SignWrite(c, c.endpoint, target, id, c.body, time.Now())
	c.text = append(append(c.text, "\r\n"...), c.body...)
}

// exchange leaves the answer's body in the place of the request's.
func (c *caller) exchange(s *sample) (err error) {
	if c.conn == nil {
		if c.conn, err = net.Dial("tcp", c.endpoint); err != nil {
			return err
		}
		c.in = bufio.NewReader(c.conn)
	}
	_ = c.conn.SetDeadline(time.Now().Add(clientTimeout)) // if it is closed, the write fails
	if _, err := c.conn.Write(c.text); err != nil {
		return err
	}
	s.outcome = refused
	for length := 0; ; {
		line, err := c.in.ReadSlice('\n')
		if err != nil {
			return err
		}
		if line = bytes.TrimSpace(line); bytes.HasPrefix(line, []byte("HTTP/1.1 200")) {
			s.outcome = served
		} else if n, is := bytes.CutPrefix(line, []byte("Content-Length: ")); is {
			length, _ = strconv.Atoi(string(n)) // a wrong one spoils the next answer
		} else if timings, is := bytes.CutPrefix(line, []byte("Server-Timing: router;dur=")); is {
			ms, _, _ := bytes.Cut(timings, []byte(","))
			s.inRouter, _ = time.ParseDuration(string(ms) + "ms") // or zero
		} else if len(line) == 0 {
			c.body = slices.Grow(c.body[:0], length)[:length]
			_, err = io.ReadFull(c.in, c.body)
			return err
		}
	}
}
