package terminal

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unicode/utf8"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// A doubt is one line of the file: what a log entry that isn't known to be committed does to one item.
// docs/runbooks/lost-partitions.md describes the fields. Items are in DynamoDB's JSON, and null is no item.
type doubt struct {
	Table            string
	Key              json.RawMessage
	RequestID        string   `json:"RequestId,omitempty"`
	RequestIDBytes   []byte   `json:"RequestIdBase64,omitempty"` // if it isn't text
	RequestIDDigests []string `json:"RequestIdDigests,omitempty"`
	Before, After    json.RawMessage
	Prepares         string          `json:",omitempty"`
	IfCommitted      json.RawMessage `json:",omitempty"`
	Commits, Cancels []string        `json:",omitempty"`
	Unkeepable       bool            `json:",omitempty"`
	Entry            uint64
	Log              string // names the log as it was, so that no line about another state of it is the same
}

func doubtOf(table *wire.Table, w *wire.LoggedWrite, before, after item.Item) doubt {
	d := doubt{Table: table.Name, Key: itemJSON(wire.SchemaOf(table).Attributes(w.Key)), Before: itemJSON(before), After: itemJSON(after), Entry: w.Index}
	d.Unkeepable = w.Unkeepable
	if utf8.Valid(w.RequestId) {
		d.RequestID = string(w.RequestId)
	} else {
		d.RequestIDBytes = w.RequestId
	}
	for _, name := range w.Combined {
		d.RequestIDDigests = append(d.RequestIDDigests, hex.EncodeToString(name))
	}
	if w.Prepares != 0 {
		d.Prepares, d.After, d.IfCommitted = keyspace.Format(w.Prepares), d.Before, d.After
	}
	for _, attempt := range w.Commits {
		d.Commits = append(d.Commits, keyspace.Format(attempt))
	}
	for _, attempt := range w.Cancels {
		d.Cancels = append(d.Cancels, keyspace.Format(attempt))
	}
	return d
}

func itemJSON(it item.Item) json.RawMessage {
	if len(it) == 0 {
		return json.RawMessage("null")
	}
	return it.AppendJSON(nil)
}

// A reviewer reads the logs of last replicas, and reports each doubtful write.
type reviewer struct {
	ask    func(node string, q *wire.LogQuestion) (*wire.LogPage, error)
	report func(doubt) error
	keep   bool
}

// A reviewed replica has these hashes. There is no verdict if the node has no data.
type reviewed struct {
	hashes  keyspace.Range
	verdict *wire.LogVerdict
}

// review gives their verdicts to lost partitions, which are in order. A replica that has missed a split holds several, and is read once.
func (r reviewer) review(tables map[string]*wire.Table, lost []*wire.LostPartition) error {
	type source struct{ table, node string }
	together, latest := map[source][]keyspace.Range{}, map[source]reviewed{}
	for _, p := range lost {
		at := source{p.Table, p.Survivor}
		together[at] = append(together[at], keyspace.Range{First: p.First, Last: p.Last})
	}
	for _, p := range lost {
		at := source{p.Table, p.Survivor}
		for hash := p.First; ; hash = latest[at].hashes.Last + 1 { // a replica that has missed a merge holds only a part
			if known := latest[at]; known.verdict == nil || !known.hashes.Contains(hash) {
				var err error
				if latest[at], err = r.read(tables[p.Table], p, hash, together[at]); err != nil {
					return fmt.Errorf("the log on %s can't be read: %w", p.Survivor, err)
				}
			}
			if latest[at].verdict == nil { // the node will refuse the order, and say why
				break
			}
			if p.Verdicts = append(p.Verdicts, latest[at].verdict); latest[at].hashes.Last >= p.Last {
				break
			}
		}
	}
	return nil
}

// read reports one replica's doubtful writes to the hashes that will be salvaged from it.
// To drop them is to cut the log before the first. Earlier entries are no client's, and may hold a restore's items.
func (r reviewer) read(table *wire.Table, p *wire.LostPartition, hash uint64, salvaged []keyspace.Range) (reviewed, error) {
	first, err := r.ask(p.Survivor, &wire.LogQuestion{Lost: p.Desc, Hash: hash})
	if err != nil || first.Log == nil {
		return reviewed{}, err
	}
	log := first.Log
	verdict := &wire.LogVerdict{Partition: log.Applied.Id, LastTerm: log.LastTerm, LastIndex: log.LastIndex, KeepTo: log.LastIndex}
	name := fmt.Sprintf("%016x, term %d, committed to %d of %d", log.Applied.Id, log.LastTerm, first.Committed, log.LastIndex)
	written := map[string]item.Item{}
	for page := first; ; {
		for _, w := range page.Writes {
			before, rewritten := written[string(w.Key)]
			if !rewritten {
				before = w.Stored
			}
			after := before
			if w.Changes {
				after = w.Item
			}
			if w.Changes && w.Prepares == 0 {
				written[string(w.Key)] = after
			}
			if w.Index <= first.Committed && !w.Unkeepable || !slices.ContainsFunc(salvaged, func(r keyspace.Range) bool { return r.Contains(w.Hash) }) {
				continue
			}
			if !r.keep {
				verdict.KeepTo = min(verdict.KeepTo, max(w.Index-1, first.Committed))
			}
			d := doubtOf(table, w, before, after)
			d.Log = name
			if err := r.report(d); err != nil {
				return reviewed{}, err
			}
		}
		if page.Resume == nil {
			return reviewed{log.Applied.Range(), verdict}, nil
		}
		if page, err = r.ask(p.Survivor, &wire.LogQuestion{Lost: p.Desc, Hash: hash, Resume: page.Resume}); err != nil {
			return reviewed{}, err
		}
		if !page.Log.EqualVT(log) || page.Committed != first.Committed {
			return reviewed{}, errors.New("it changed meanwhile")
		}
	}
}

// saveDoubts returns how many doubts a listing reports, once the file has them all. It makes no file for none.
// A file that exists is never changed, since it may be the only record of an earlier salvage. It must have them all already.
func saveDoubts(path string, list func(report func(doubt) error) error) (count int, err error) {
	saved, err := digestLines(path)
	if err != nil {
		return 0, err
	}
	var draft *os.File
	defer func() {
		if draft != nil {
			err = errors.Join(err, draft.Close(), os.Remove(draft.Name()))
		}
	}()
	err = list(func(d doubt) error {
		count++
		line, err := json.Marshal(d)
		line = append(line, '\n')
		switch {
		case err != nil || saved[sha256.Sum256(line)]:
			return err
		case saved != nil:
			return errUnlisted
		case draft == nil:
			if draft, err = os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*"); err != nil {
				return err
			}
		}
		_, err = draft.Write(line)
		return err
	})
	if errors.Is(err, errUnlisted) {
		return 0, fmt.Errorf("%s lacks some of the writes that are in doubt now: it is from another salvage, or a log has changed since. Keep it, and name a new file with --doubts", path)
	}
	if err != nil || draft == nil {
		return count, err
	}
	return count, publish(draft, path)
}

var errUnlisted = errors.New("a write is not in the file")

// digestLines returns nil if there is no such file.
func digestLines(path string) (map[[sha256.Size]byte]bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	digests := map[[sha256.Size]byte]bool{}
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return digests, nil
		} else if err != nil {
			return nil, err
		}
		digests[sha256.Sum256(line)] = true
	}
}

// publish gives a finished file its name, durably, unless another has taken that.
func publish(draft *os.File, path string) error {
	if err := draft.Sync(); err != nil {
		return err
	}
	if err := os.Link(draft.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
