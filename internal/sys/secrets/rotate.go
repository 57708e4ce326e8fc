package secrets

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// A Step is a third of a rotation, which replaces the authority and every role's certificate. Certificates don't
// expire, so only dropping their authority makes stolen ones useless. Processes one step apart accept each other.
type Step string

// The steps, in order.
const (
	Begin  Step = "begin"  // make a new authority, and trust it beside the old
	Switch Step = "switch" // show its certificates
	Finish Step = "finish" // stop trusting the old one
)

// Rotate takes a step in the whole folder, and returns the revision that results.
// It refuses any step but the one that is due. One that was interrupted is due again.
func Rotate(dir string, step Step) (revision int64, _ error) {
	s, err := Load(dir, Operator) // the last role to be switched
	if err != nil {
		return 0, err
	}
	c := s.credentials.Current()
	newest, due := c.authorities[len(c.authorities)-1], Finish
	if len(c.authorities) == 1 {
		due = Begin
	} else if !c.issuer.Equal(newest) {
		due = Switch
	}
	if step != due {
		return 0, fmt.Errorf("the next step for %s is %s, not %s", dir, due, step)
	}
	if err := pinEscrowSecret(dir); err != nil {
		return 0, err
	}
	switch step {
	case Begin:
		if newest, err = issue(dir, s.ClusterID, newest.SerialNumber.Int64()+1, Role.nextFile); err == nil {
			err = writeAuthorities(dir, c.issuer, newest)
		}
	case Switch:
		err = switchCertificates(dir)
	case Finish:
		err = writeAuthorities(dir, newest)
	}
	return c.revision() + 1, err
}

func switchCertificates(dir string) error {
	for _, role := range Roles {
		err := os.Rename(filepath.Join(dir, role.nextFile()), filepath.Join(dir, role.file()))
		if interrupted := errors.Is(err, fs.ErrNotExist) && role != Operator; err != nil && !interrupted {
			return err
		}
	}
	return SyncFolder(dir)
}

// Export writes to another folder only what the role needs, or brings such a folder up to date.
// With the address of a node, it gives that node a certificate of its own.
func Export(dir string, role Role, address, to string) error {
	s, err := Load(dir, role)
	if err != nil {
		return err
	}
	certificate, err := s.certificateFor(address, to)
	if err != nil {
		return err
	}
	if there, err := readIdentity(to); err == nil && there.ClusterID != s.ClusterID {
		return fmt.Errorf("%s holds another cluster's secrets", to)
	}
	for _, other := range Roles {
		if _, err := os.Stat(filepath.Join(to, other.file())); err == nil && other != role {
			return fmt.Errorf("%s holds %s, which a %s mustn't have; choose another folder", to, other.file(), role)
		}
	}
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	if err := writeAuthorities(to, s.credentials.Current().authorities...); err != nil {
		return err
	}
	if err := WriteFile(filepath.Join(to, role.file()), certificate); err != nil {
		return err
	}
	id := identity{Version: secretsVersion, ClusterID: s.ClusterID}
	if role == Control {
		if id, err = readIdentity(dir); err != nil {
			return err
		}
	}
	return writeIdentity(to, id)
}

// certificateFor returns the text of the role's file for an export. A folder that has a node's own certificate never goes back to the shared one.
func (s *Secrets) certificateFor(address, to string) ([]byte, error) {
	_, shared := s.Files()
	there := filepath.Join(to, s.role.file())
	if last, err := tls.LoadX509KeyPair(there, there); err == nil && address == "" {
		address = addressIn(last.Leaf)
	}
	if address == "" {
		return os.ReadFile(shared)
	}
	if _, _, err := net.SplitHostPort(address); err != nil || s.role != Node {
		return nil, errors.New("--advertise is only for a node, and must be its HOST:PORT")
	}
	control, err := s.As(Control)
	if err != nil {
		return nil, err
	}
	return control.certifyNode(address)
}
