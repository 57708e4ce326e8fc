package catalog

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"

	"heatsink/internal/rpc/link"
	"heatsink/internal/sys/mark"
)

// A logPosition is the end of a record in one member's write-ahead log. The checksum covers all the records before it.
type logPosition struct {
	Member, Segment string // the names of a folder and of a file
	Offset          int64
	Checksum        uint32
}

// A markText is what the mark holds.
type markText struct {
	logPosition
	Version int    // of the protocol between the processes of the member's cluster; release 0.2 wrote none
	Saved   uint64 // its database holds no later entry. See ahead.go
}

// No log reaches this mark. It lets no member resume, and tells the next process too that its disk is behind.
const unreachableMark = `{"Member": "none"}`

// A marker keeps the end of the running member's log in the mark, so that the next process can prove
// that its disk holds every vote and entry that this one has acknowledged.
//
// etcd has no hook between a sync and what it then sends. But it writes its log before it promises
// anything, and a promise can leave in only two ways: on a stream to a peer (peers.go), or as the
// result of a call of ours (term.go). Each calls advance first, which reads whatever the log has gained.
type marker struct {
	root   string
	file   *mark.File
	behind atomic.Bool          // the disk had not reached the mark that this process found, and has yet to catch up
	member atomic.Pointer[etcd] // the last that was started

	mu     sync.Mutex
	at     logPosition // with no Member while none may resume
	marked bool        // the file says so too
	saved  uint64      // as in markText
}

// openMarker also returns the folder that the mark proves to be the latest, or "", and whether its member may resume.
//
// One that ran under another version may not. etcd's peer port knows nothing of our versions, so a process that was missed
// in an upgrade would go on voting beside it, and could be elected. A cluster that is founded anew has
// another ID, and etcd refuses every message between the two. Its mark is left, since it stays true until the process
// pledges itself or starts another member (pledge.go), and the wait for the others to be upgraded may outlast this run.
func openMarker(root, path string) (_ *marker, latest string, resumes bool, _ error) {
	file, last, err := mark.Open(path)
	if err != nil {
		return nil, "", false, err
	}
	m := &marker{root: root, file: file}
	var want markText
	if json.Unmarshal(last, &want) == nil {
		start := logPosition{Member: want.Member, Segment: want.Segment}
		if reached, _ := m.read(start, want.Offset); reached == want.logPosition {
			latest = filepath.Join(root, want.Member)
		}
	}
	if latest == "" {
		m.withdraw()
		if want.Member != "" {
			m.behind.Store(true)
			m.file.Set([]byte(unreachableMark))
		}
		return m, "", false, nil
	}
	if want.Version != link.Version {
		return m, latest, false, nil
	}
	m.at, m.marked, m.saved = want.logPosition, true, want.Saved
	return m, latest, true, nil
}

// follow marks the member in the folder from now on.
func (m *marker) follow(dir string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if member := filepath.Base(dir); m.at.Member != member {
		m.at, m.marked, m.saved = logPosition{Member: member}, false, 0
		m.advanceLocked()
	}
}

// withdraw makes sure that the member never resumes.
func (m *marker) withdraw() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.at, m.marked, m.saved = logPosition{}, false, 0
	m.file.Set(nil)
}

func (m *marker) advance() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.at.Member != "" {
		m.advanceLocked()
	}
}

func (m *marker) advanceLocked() {
	// A record that etcd is writing at this very moment can look damaged.
	const tries = 3
	for range tries {
		if end, err := m.end(); err == nil {
			if end != m.at || !m.marked {
				m.at, m.marked = end, true
				m.write()
			}
			return
		}
	}
	m.marked = false
	m.file.Set(nil)
}

func (m *marker) write() {
	text, _ := json.Marshal(markText{m.at, link.Version, m.saved}) // it can't fail
	m.file.Set(text)
}

func (m *marker) walDir(member string) string { return datadir.ToWALDir(filepath.Join(m.root, member)) }

// end returns where the log ends now.
func (m *marker) end() (logPosition, error) {
	names, err := fileutil.ReadDir(m.walDir(m.at.Member))
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") }); len(names) == 0 {
		return m.at, errors.Join(err, errors.New("the log has no segment"))
	}
	from := m.at
	if last := slices.Max(names); last != from.Segment {
		from = logPosition{Member: from.Member, Segment: last}
	}
	return m.read(from, -1)
}

// read goes on from a position until it is at the offset, or has passed the last whole record.
func (m *marker) read(from logPosition, offset int64) (at logPosition, err error) {
	file, err := os.Open(filepath.Join(m.walDir(from.Member), from.Segment))
	if err != nil {
		return at, err
	}
	defer func() { _ = file.Close() }() // it is only read
	if _, err := file.Seek(from.Offset, io.SeekStart); err != nil {
		return at, err
	}
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	decoder.UpdateCRC(from.Checksum)
	for at = from; at.Offset != offset; {
		var record walpb.Record
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return at, err
		}
		if record.GetType() == wal.CrcType { // a segment begins with the checksum of those before it
			decoder.UpdateCRC(record.GetCrc())
		}
		at.Offset, at.Checksum = from.Offset+decoder.LastOffset(), decoder.LastCRC()
	}
	return at, nil
}
