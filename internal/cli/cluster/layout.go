package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const layoutName = "layout.json"

// A layout is what must stay the same when a cluster resumes from its folder.
// It is kept apart from the manifest, whose presence means that the cluster is serving.
type layout struct {
	AccessKey string         `json:"access_key"`
	SecretKey string         `json:"secret_key"`
	Ceiling   int            `json:"ceiling"`
	Blocks    map[Role][]int `json:"port_blocks"` // each member's, in order
}

// Exists reports whether the folder holds a cluster that Start would resume.
func Exists(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, layoutName))
	return err == nil
}

// loadLayout returns the folder's layout, or a new one if it has none.
func loadLayout(cfg Config) (layout, error) {
	var l layout
	err := readJSON(filepath.Join(cfg.Dir, layoutName), &l)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return layout{
			AccessKey: cmp.Or(cfg.AccessKey, "HS"+rand.Text()[:18]),
			SecretKey: cmp.Or(cfg.SecretKey, rand.Text()),
			Blocks:    map[Role][]int{},
		}, nil
	case err != nil:
		return l, err
	case cfg.AccessKey != "" && (cfg.AccessKey != l.AccessKey || cfg.SecretKey != l.SecretKey):
		return l, fmt.Errorf("the cluster in %s has another access key: give none, or use another folder", cfg.Dir)
	}
	return l, nil
}

// claim returns the ports of a role's i-th member: those it had before, if it isn't new.
func (l *layout) claim(role Role, i int) (*Ports, error) {
	if i < len(l.Blocks[role]) {
		ports, err := claimBlock(l.Blocks[role][i])
		if err != nil {
			return nil, fmt.Errorf("%s-%d can't have its ports back (is it still running?): %w", role, i, err)
		}
		return ports, nil
	}
	ports, err := ClaimPorts()
	if err == nil {
		l.Blocks[role] = append(l.Blocks[role], ports.base)
	}
	return ports, err
}
