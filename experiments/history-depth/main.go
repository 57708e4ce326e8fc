//go:build ignore

// This command measures what a history of changes would cost the real storage engine on a real disk, and what scans then pay for
// the depth of blob references. Run it with "go run main.go", with maxBlobDepth in node/store/disk set to each value to compare.
//
// The store stands for one partition of a full node: its memtable is a thousandth of its items, as 256 MiB is of 225 GB.
// So each flush leaves it about as many bytes as a flush there leaves one partition.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/sys/pagecache"
)

var (
	megabytes = flag.Int("mb", 900, "of items")
	size      = flag.Int("size", 1000, "of an item")
	history   = flag.Bool("history", false, "file a row for each write, and keep a day's: 0.86 times the items")
	runs      = flag.Uint64("runs", 2, "of rows; a full node has 500, for 250 times the data")
	patch     = flag.Int("patch", 40, "bytes that a row has besides its item; at most the size")
	rate      = flag.Int("rate", 20, "MB of items written a second")
)

var noise = make([]byte, 16<<20)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func open(dir string) *disk.Engine {
	e, err := disk.Open(disk.Options{Dir: dir, Address: "bench", Cache: 32 << 20, Reserve: 4 << 20})
	check(err)
	return e
}

// value can't be compressed, and follows from its version, so that scans can be checked.
func value(version uint64) []byte { return noise[version*2654435761%uint64(len(noise)-*size):][:*size] }

// row is an item, and then its patch.
func row(version uint64) []byte {
	return slices.Concat(value(version), value(version + 1<<40)[:*patch])
}

func usage() (written, read, cpu float64) {
	var r syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &r))
	return float64(r.Oublock) * 512, float64(r.Inblock) * 512, float64(r.Utime.Nano()+r.Stime.Nano()) / 1e9
}

// chill empties the kernel's cache of the folder's files, and returns their size.
func chill(dir string) (total float64) {
	syscall.Sync()
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			f, err := os.Open(path)
			check(err)
			info, _ := f.Stat()
			total += float64(info.Size())
			pagecache.Drop(f.Fd())
			f.Close()
		}
		return err
	}))
	return total
}

func main() {
	flag.Parse()
	rand.NewChaCha8([32]byte{}).Read(noise)
	dir, err := os.MkdirTemp(".", "store")
	check(err)
	defer os.RemoveAll(dir)
	// Several can run in one folder. They write together, and then read one at a time.
	turn, err := os.Open(".")
	check(err)
	check(syscall.Flock(int(turn.Fd()), syscall.LOCK_SH))
	defer turn.Close()
	e, random := open(dir), rand.New(rand.NewPCG(1, 2))
	n := uint64(*megabytes * 1e6 / *size)
	day, step := n*86/100, math.MaxUint64/n
	versions, clock := make([]uint64, n), uint64(0)
	write := func(count uint64, pick func(uint64) uint64, logged bool) {
		began := time.Now()
		for done := uint64(0); done < count; {
			// As on a node, one batch logs some entries, and the next applies them.
			entries, b := make([][]byte, min(16, count-done)), e.NewBatch()
			b.DeleteLongSpan(store.Span{Start: store.Log.Key(1, 1, 0), End: store.Log.Key(1, 1, clock)})
			for j := range entries {
				index := clock + 1 + uint64(j)
				if entries[j] = value(index); logged {
					entries[j] = row(index)
				}
				b.Set(store.Log.Key(1, 1, index), entries[j])
			}
			b.Commit()
			b = e.NewBatch()
			for _, entry := range entries {
				i := pick(done)
				done, clock = done+1, clock+1
				versions[i] = clock
				b.(store.Quoter).QuoteFrom(store.Log.Key(1, 1, clock), nil, entry)
				b.Set(store.Items.Key(1, i*step), entry[:*size])
				if logged {
					store.SetJoined(b, store.History.Key(1, i**runs/n, clock), entry[*size:], entry[:*size])
				}
				for run := range *runs {
					if logged && clock > day && clock%(day/24) == 0 {
						b.DeleteLongSpan(store.Span{Start: store.History.Key(1, run), End: store.History.Key(1, run, clock-day)})
					}
				}
			}
			b.Commit()
			if done%1024 == 0 {
				e.Sync()
				time.Sleep(time.Until(began.Add(time.Duration(done) * time.Duration(*size) * time.Microsecond / time.Duration(*rate))))
			}
		}
	}
	anywhere := func(uint64) uint64 { return random.Uint64N(n) }
	order := random.Perm(int(n))
	write(n, func(i uint64) uint64 { return uint64(order[i]) }, false)
	write(n, anywhere, *history)
	written0, _, cpu0 := usage()
	began := time.Now()
	write(n/2, anywhere, *history)
	written1, _, cpu1 := usage()
	user := float64(n/2) * float64(*size)
	report := fmt.Sprintf("size=%d history=%v patch=%d: MB/s=%.0f written=%.1f cpu_us=%.0f", *size, *history, *patch, user/1e6/time.Since(began).Seconds(), (written1-written0)/user, (cpu1-cpu0)*1e6/float64(n/2))

	items := store.Under(store.Items.Key(1))
	for _, kind := range []string{"scan", "refill"} {
		check(e.Close())
		check(syscall.Flock(int(turn.Fd()), syscall.LOCK_EX))
		space := chill(dir)
		e = open(dir)
		_, read0, _ := usage()
		began, i := time.Now(), 0
		visit := func(_, v []byte) bool {
			if !bytes.Equal(v, value(versions[i])) {
				log.Fatalf("item %d is wrong", i)
			}
			i++
			return true
		}
		if kind == "scan" { // by pages of 1 MB
			for from := 0; from < int(n); from = i {
				e.Scan(store.Span{Start: store.Items.Key(1, uint64(from)*step), End: items.End}, false, func(k, v []byte) bool { return visit(k, v) && (i-from)**size < 1<<20 })
			}
			report += fmt.Sprintf(" space=%.2f", space/2/user)
		} else {
			view := e.View([]store.Span{items})
			view.Each(visit)
			view.Close()
		}
		if i != int(n) {
			log.Fatalf("it read %d items of %d", i, n)
		}
		_, read1, _ := usage()
		report += fmt.Sprintf(" %s_MB/s=%.0f %s_read=%.2f", kind, 2*user/1e6/time.Since(began).Seconds(), kind, (read1-read0)/2/user)
	}
	if *history { // by pages of 1 MB, as a consumer that has fallen behind does
		check(e.Close())
		chill(dir)
		e = open(dir)
		began, total := time.Now(), 0
		for rest, page := store.Under(store.History.Key(1)), 1; page > 0; total += page {
			page = 0
			e.Scan(rest, false, func(k, v []byte) bool {
				if want := row(binary.BigEndian.Uint64(k[len(k)-8:])); !bytes.Equal(v, slices.Concat(want[*size:], want[:*size])) {
					log.Fatalf("row %x is wrong", k)
				}
				rest.Start, page = append(bytes.Clone(k), 0), page+len(v)
				return page < 1<<20
			})
		}
		report += fmt.Sprintf(" rows_MB/s=%.0f", float64(total)/1e6/time.Since(began).Seconds())
	}
	check(e.Close())
	fmt.Println(report)
}
