package shippedtest

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// Memory is a bucket. The zero value is empty, and works.
type Memory struct {
	mu      sync.Mutex
	objects map[string][]byte
	// Refuse, if set, says which changes fail.
	Refuse func(name string, deleting bool) bool
}

// ErrRefused is how they fail.
var ErrRefused = errors.New("the store refuses")

// Put implements bucket.Bucket, as do the other methods.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Refuse != nil && m.Refuse(name, false) {
		return ErrRefused
	}
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[name] = bytes.Clone(data)
	return nil
}

func (m *Memory) Get(_ context.Context, name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if data, ok := m.objects[name]; ok {
		return bytes.Clone(data), nil
	}
	return nil, fs.ErrNotExist
}

func (m *Memory) GetPart(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	data, err := m.Get(ctx, name)
	n := int64(len(data))
	return data[min(offset, n):min(offset+size, n)], err
}

func (m *Memory) Modified(context.Context, string) (time.Time, error) { return time.Time{}, nil }

func (m *Memory) List(_ context.Context, folder string) (map[string]int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sizes := map[string]int64{}
	for name, data := range m.objects {
		if strings.HasPrefix(name, folder+"/") {
			sizes[name] = int64(len(data))
		}
	}
	return sizes, nil
}

func (m *Memory) Names(ctx context.Context, folder string, _ int, prefixes ...string) (names []string, _ error) {
	sizes, err := m.List(ctx, folder)
	for name := range sizes {
		if len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, folder+"/"+prefix) }) {
			names = append(names, name)
		}
	}
	return names, err
}

func (m *Memory) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Refuse != nil && m.Refuse(name, true) {
		return ErrRefused
	}
	delete(m.objects, name)
	return nil
}
