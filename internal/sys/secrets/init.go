package secrets

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// Config holds the flags of `heatsink init`.
type Config struct {
	Secrets   string `required:"" placeholder:"DIR" help:"Folder to write. Any role can start from a copy; \"heatsink secrets export\" gives each less."`
	AccessKey string `placeholder:"ID" help:"ID of the first access key (default: random)."`
	SecretKey string `placeholder:"SECRET" help:"Its secret (default: random)."`
}

// Run is `heatsink init`.
func Run(_ context.Context, c Config) error {
	s, err := Init(c.Secrets, c.AccessKey, c.SecretKey)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote the %s to %s.\nThe first access key is %s; its secret is in %s.\n",
		s, c.Secrets, s.AccessKey, filepath.Join(c.Secrets, identityFile))
	return nil
}

// A slash, comma, space or equals sign would break a SigV4 Authorization header.
var validAccessKey = regexp.MustCompile(`^[\w.@+-]{1,128}$`)

// Init makes the secrets of a new cluster, with a random first access key unless one is given.
// It returns control's part. It never overwrites a cluster's: then the error is an fs.ErrExist.
func Init(dir, accessKey, secretKey string) (*Secrets, error) {
	if (accessKey == "") != (secretKey == "") {
		return nil, errors.New("give both --access-key and --secret-key, or neither")
	}
	if accessKey == "" {
		accessKey, secretKey = NewAccessKey()
	}
	if !validAccessKey.MatchString(accessKey) {
		return nil, errors.New("--access-key must be 1 to 128 letters, digits or _.@+-")
	}
	if _, err := os.Stat(filepath.Join(dir, identityFile)); err == nil {
		return nil, fmt.Errorf("%s holds a cluster's secrets, which its data needs; choose another folder: %w", dir, fs.ErrExist)
	}
	id := identity{Version: secretsVersion, ClusterID: rand.Text()[:16], AccessKey: accessKey, SecretKey: secretKey, EscrowSecret: rand.Text()}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	authority, err := issue(dir, id.ClusterID, 1, Role.file)
	if err != nil {
		return nil, err
	}
	if err := writeAuthorities(dir, authority); err != nil {
		return nil, err
	}
	if err := writeIdentity(dir, id); err != nil {
		return nil, err
	}
	return Load(dir, Control)
}

// ReplaceFirstKey is `heatsink secrets new-key`.
func ReplaceFirstKey(dir string) error {
	if _, err := Load(dir, Control); err != nil {
		return err
	}
	id, err := readIdentity(dir)
	if err != nil {
		return err
	}
	id.AccessKey, id.SecretKey = NewAccessKey()
	// The old key may still be the only administrator's, and this its only copy.
	old, err := os.ReadFile(filepath.Join(dir, identityFile))
	if err == nil {
		err = WriteFile(filepath.Join(dir, identityFile+".before-"+id.AccessKey), old)
	}
	if err == nil {
		err = writeIdentity(dir, id)
	}
	if err == nil {
		fmt.Printf("The first access key is now %s; its secret is in %s, and the old file is kept beside it.\n"+
			"Restart every control process with these secrets. The key is taken only by a catalog that has no administrator's key.\n", id.AccessKey, filepath.Join(dir, identityFile))
	}
	return err
}

// NewAccessKey draws an ID and a secret of the lengths that AWS uses.
func NewAccessKey() (id, secret string) {
	return "HS" + rand.Text()[:18], (rand.Text() + rand.Text())[:40]
}
