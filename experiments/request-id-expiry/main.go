// This program compares ways to expire request ID records on the real storage
// engine, in simulated time. See journal/request-ids.md.
//
//	for d in none volumes blind sweep; do go run . -design $d; done
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"heatsink/internal/keyspace"
	"heatsink/internal/store"
	"heatsink/internal/store/disk"
)

const (
	table      = 1
	partitions = 16
	players    = 100_000
	perBatch   = 20
	batchMs    = 10 // so 2,000 writes a second
	keepMs     = 11 * 60_000
)

// A ledger belongs to one partition.
type ledger interface {
	// record looks for an ID, which is always new, and stores it.
	record(rw store.ReadWriter, now, hash uint64, name []byte)
	// expire reports whether it did anything that would need an entry in the log.
	expire(rw store.ReadWriter, now uint64) bool
}

// none is the floor: no records at all.
type none struct{}

func (none) record(store.ReadWriter, uint64, uint64, []byte) {}
func (none) expire(store.ReadWriter, uint64) bool            { return false }

// volumes is the design of package partition.
type volumes struct {
	hashes       keyspace.Range
	open, opened uint64
	keepUntil    [2]uint64
	blind        bool // skips the lookups, to show what they cost
}

func (v *volumes) prefix(volume uint64) []byte {
	return append(store.Requests.Key(table), byte(volume))
}

func (v *volumes) record(rw store.ReadWriter, now, hash uint64, name []byte) {
	key := func(volume uint64) []byte {
		return append(binary.BigEndian.AppendUint64(v.prefix(volume), hash), name...)
	}
	for volume := range uint64(2) {
		if v.keepUntil[volume] != 0 && !v.blind {
			rw.Get(key(volume))
		}
	}
	if now >= v.opened+keepMs && v.keepUntil[1-v.open] == 0 {
		v.open, v.opened = 1-v.open, now
	}
	rw.Set(key(v.open), digestAndUnits(nil))
	v.keepUntil[v.open] = now + keepMs
}

func (v *volumes) expire(rw store.ReadWriter, now uint64) bool {
	closed := 1 - v.open
	if v.keepUntil[closed] == 0 || now < v.keepUntil[closed] {
		return false
	}
	rw.DeleteSpan(store.Hashes(v.prefix(closed), v.hashes))
	v.keepUntil[closed] = 0
	return true
}

// sweep keeps one span, dates each record, and walks them all every five minutes.
type sweep struct {
	hashes   keyspace.Range
	next     []byte
	stepAt   uint64
	passFrom uint64
}

func (s *sweep) record(rw store.ReadWriter, now, hash uint64, name []byte) {
	key := append(store.Requests.Key(table, hash), name...)
	rw.Get(key)
	rw.Set(key, digestAndUnits(binary.AppendUvarint(nil, now)))
}

func (s *sweep) expire(rw store.ReadWriter, now uint64) bool {
	const passMs, stepMs, perStep = 5 * 60_000, 1000, 512
	if now < s.stepAt {
		return false
	}
	span := store.Hashes(store.Requests.Key(table), s.hashes)
	if s.next != nil {
		span.Start = s.next
	} else {
		s.passFrom = now
	}
	var old [][]byte
	seen := 0
	s.next, s.stepAt = nil, s.passFrom+passMs
	rw.Scan(span, false, func(key, value []byte) bool {
		if seen++; seen > perStep {
			s.next, s.stepAt = bytes.Clone(key), now+stepMs
			return false
		}
		if at, _ := binary.Uvarint(value); now >= at+keepMs {
			old = append(old, bytes.Clone(key))
		}
		return true
	})
	for _, key := range old {
		rw.Delete(key)
	}
	return true
}

func digestAndUnits(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint64(dst, rand.Uint64()), 1)
}

func main() {
	design := flag.String("design", "volumes", "none, volumes, blind or sweep")
	minutes := flag.Uint64("minutes", 50, "of simulated time; the first half isn't measured")
	flag.Parse()
	dir, err := os.MkdirTemp("", "request-id-expiry")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	engine, err := disk.Open(disk.Options{Dir: dir, Cache: 128 << 20})
	if err != nil {
		log.Fatal(err)
	}
	defer engine.Close()

	var ledgers []ledger
	for i, hashes := range keyspace.All.Divide(partitions) {
		offset := uint64(i) * 7000 // partitions aren't in step
		ledgers = append(ledgers, map[string]ledger{
			"none":    none{},
			"volumes": &volumes{hashes: hashes, opened: offset},
			"blind":   &volumes{hashes: hashes, opened: offset, blind: true},
			"sweep":   &sweep{hashes: hashes, stepAt: offset},
		}[*design])
	}
	half := *minutes * 60_000 / 2
	run(engine, dir, ledgers, 0, half)
	cpu, written := usage()
	steps, peak := run(engine, dir, ledgers, half, 2*half)
	cpuAfter, writtenAfter := usage()

	writes := float64(half / batchMs * perBatch)
	slices.Sort(steps)
	fmt.Printf("%-8s %.1f µs CPU and %.0f bytes to disk a write; tables peaked at %d MB; %d expiry steps",
		*design, float64((cpuAfter-cpu).Microseconds())/writes, float64(writtenAfter-written)/writes, peak/1e6, len(steps))
	if len(steps) > 0 {
		fmt.Printf(", median %v", steps[len(steps)/2])
	}
	fmt.Println()
}

func run(engine store.Engine, dir string, ledgers []ledger, from, to uint64) (steps []time.Duration, peakBytes int64) {
	random := rand.NewChaCha8([32]byte{byte(from), byte(from >> 8), byte(from >> 16)})
	name, item := make([]byte, 16), make([]byte, 256)
	for now := from; now < to; now += batchMs {
		batch := engine.NewBatch()
		for range perBatch {
			hash := random.Uint64() % players * 0x9e3779b97f4a7c15
			random.Read(name)
			random.Read(item)
			ledgers[hash>>60].record(batch, now, hash, name)
			batch.Get(store.Items.Key(table, hash))
			batch.Set(store.Items.Key(table, hash), item)
		}
		for _, l := range ledgers {
			if start := time.Now(); l.expire(batch, now) {
				steps = append(steps, time.Since(start))
			}
		}
		batch.Commit()
		if now%10_000 == 0 {
			peakBytes = max(peakBytes, tableBytes(dir))
		}
	}
	return steps, peakBytes
}

func usage() (cpu time.Duration, written int64) {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	var read int64
	io, _ := os.ReadFile("/proc/self/io")
	fmt.Sscanf(string(io), "rchar: %d\nwchar: %d", &read, &written)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), written
}

func tableBytes(dir string) (total int64) {
	filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
