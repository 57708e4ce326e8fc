package catalog

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func TestOnlyALogThatHasReachedTheMarkResumes(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	defer func(size int64) { wal.SegmentSizeBytes = size }(wal.SegmentSizeBytes)
	wal.SegmentSizeBytes = 4096
	root, path := t.TempDir(), filepath.Join(t.TempDir(), "mark")
	dir := newLogDir(root)
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dir), nil)
	must(err)
	defer w.Close()
	running, _, _, err := openMarker(root, path)
	must(err)
	running.follow(dir)

	resumes := func(root string) bool {
		text, err := os.ReadFile(path)
		must(err)
		leftBehind := filepath.Join(t.TempDir(), "mark")
		clear(text[len(text)-8:]) // the number of its file, which would show it to be a copy
		must(os.WriteFile(leftBehind, text, 0o600))
		m, dir, mayResume, err := openMarker(root, leftBehind)
		must(err)
		m.file.Close()
		if mayResume != (dir != "") {
			t.Fatalf("the mark proves %q, and its member may resume: %v", dir, mayResume)
		}
		return mayResume
	}
	for i := range uint64(20) { // over several segments
		old := t.TempDir()
		must(os.CopyFS(old, os.DirFS(root)))
		if i%2 == 0 {
			must(w.Save(&raftpb.HardState{Term: new(i + 1), Vote: new(uint64(1))}, nil))
		} else {
			must(w.Save(&raftpb.HardState{}, []*raftpb.Entry{{Index: new(i/2 + 1), Data: make([]byte, 1500)}}))
		}
		if !resumes(root) {
			t.Fatalf("step %d: a log that is ahead of its mark doesn't resume", i)
		}
		if running.advance(); !resumes(root) || resumes(old) {
			t.Fatalf("step %d: the latest log resumes: %v; the one before it: %v", i, resumes(root), resumes(old))
		}
	}
	running.withdraw()
	if running.advance(); resumes(root) {
		t.Error("a member that has given up resumes")
	}
}
