package client

import (
	"errors"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/delta"
)

// A table's directory lists its hosts, and each of them is sent it again whenever one comes or goes. That is quadratic,
// so a wide one travels as a patch. Each report says which directories its node remembers, by digest. So control keeps
// nothing about any node, and whatever is lost or restarts costs only one whole directory.

const (
	// wideBytes is a directory of about 50 hosts.
	wideBytes = 1 << 10
	// maxWideTables bounds what either side remembers, and so the reports. Control remembers keptVersions of each.
	maxWideTables, keptVersions = 128, 8
)

func makeRoom[V any](byTable map[uint64]V, table uint64) {
	if _, has := byTable[table]; has || len(byTable) < maxWideTables {
		return
	}
	for other := range byTable {
		delete(byTable, other)
		return
	}
}

type encodedDirectory struct {
	digest uint64
	bytes  []byte
}

// encodeWide reports whether the operation sets a wide directory.
func encodeWide(op *wire.AdminOp) (_ encodedDirectory, ok bool) {
	if op.GetSetDirectory().SizeVT() < wideBytes {
		return encodedDirectory{}, false
	}
	bytes, _ := op.GetSetDirectory().MarshalVT() // generated code, which can't fail
	return encodedDirectory{xxhash.Sum64(bytes), bytes}, true
}

// Directories are the wide ones that a node was last sent, by table.
type Directories map[uint64]encodedDirectory

// Digests is for the node's next report.
func (ds Directories) Digests() map[uint64]uint64 {
	digests := make(map[uint64]uint64, len(ds))
	for table, d := range ds {
		digests[table] = d.digest
	}
	return digests
}

// Expand turns the patches in the answer to that report into operations. If one is of no use, the answer is made to ask for a full report, which shows what the node lacks.
func (ds Directories) Expand(ack *wire.NodeReportAck) {
	for _, patch := range ack.DirectoryPatches {
		d := new(wire.Directory)
		bytes, err := delta.Decode(ds[patch.Table].bytes, patch.Delta)
		if errors.Join(err, d.UnmarshalVT(bytes)) != nil {
			delete(ds, patch.Table)
			ack.WantFull = true
			continue
		}
		ack.Ops = append(ack.Ops, &wire.AdminOp{Table: patch.Table, Kind: &wire.AdminOp_SetDirectory{SetDirectory: d}})
	}
	for _, op := range ack.Ops {
		if d, ok := encodeWide(op); ok {
			makeRoom(ds, op.Table)
			ds[op.Table] = d
		}
	}
}

// A Patcher is control's side. It is safe for concurrent use.
type Patcher struct {
	mu      sync.Mutex
	byTable map[uint64][]*sentDirectory // the latest last
}

type sentDirectory struct {
	encodedDirectory
	message *wire.Directory   // which is never changed
	deltas  map[uint64][]byte // from others, by their digests
}

// Abridge replaces those of the answer's directories that it can with patches.
func (p *Patcher) Abridge(report *wire.NodeReport, ack *wire.NodeReportAck) {
	ack.Ops = slices.DeleteFunc(ack.Ops, func(op *wire.AdminOp) bool {
		patch := p.patch(op, report.RememberedDirectories[op.Table])
		if patch != nil {
			ack.DirectoryPatches = append(ack.DirectoryPatches, &wire.DirectoryPatch{Table: op.Table, Delta: patch})
		}
		return patch != nil
	})
}

// patch returns nil if the operation must be sent as it is.
func (p *Patcher) patch(op *wire.AdminOp, remembered uint64) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.remember(op)
	if next == nil {
		return nil
	}
	for _, base := range p.byTable[op.Table] {
		if base.digest == remembered && next.deltas[remembered] == nil {
			next.deltas[remembered] = delta.Encode(base.bytes, next.bytes)
		}
	}
	return next.deltas[remembered]
}

func (p *Patcher) remember(op *wire.AdminOp) *sentDirectory {
	sent := p.byTable[op.Table]
	if i := slices.IndexFunc(sent, func(d *sentDirectory) bool { return d.message == op.GetSetDirectory() }); i >= 0 {
		return sent[i]
	}
	encoded, ok := encodeWide(op)
	if !ok {
		return nil
	}
	if p.byTable == nil {
		p.byTable = map[uint64][]*sentDirectory{}
	}
	makeRoom(p.byTable, op.Table)
	next := &sentDirectory{encoded, op.GetSetDirectory(), map[uint64][]byte{}}
	if len(sent) == keptVersions {
		sent = slices.Delete(sent, 0, 1)
	}
	p.byTable[op.Table] = append(sent, next)
	return next
}
