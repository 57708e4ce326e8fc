package calls

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
)

// A floor is a server that does only what any store must. It hashes a request, as its signature requires,
// syncs as many bytes as the request changes, and sends the answer that the store last gave. It replicates nothing.
type floor struct {
	plain, secure *httptest.Server
	log           *os.File
	answer        atomic.Pointer[[]byte]
	toSync        atomic.Int64
}

func startFloor(dir string) (_ *floor, err error) {
	f := new(floor)
	if f.log, err = os.Create(filepath.Join(dir, "floor")); err != nil {
		return nil, err
	}
	f.plain, f.secure = httptest.NewServer(f), httptest.NewTLSServer(f)
	return f, nil
}

func (f *floor) close() {
	f.plain.Close()
	f.secure.Close()
	f.log.Close()
}

func (f *floor) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, err := io.Copy(sha256.New(), r.Body)
	if err = errors.Join(err, f.sync(f.toSync.Load())); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	answer := *f.answer.Load()
	w.Header().Set("Content-Length", fmt.Sprint(len(answer)))
	w.Header().Set("X-Amz-Crc32", fmt.Sprint(crc32.ChecksumIEEE(answer)))
	w.Write(answer)
}

// sync writes over the start of a file, which spares the file system from finding room.
func (f *floor) sync(n int64) error {
	if n == 0 {
		return nil
	}
	for at := int64(0); at < n; at += noiseBytes {
		if _, err := f.log.WriteAt(noise()[:min(noiseBytes, n-at)], at); err != nil {
			return err
		}
	}
	return f.log.Sync()
}

// saveCertificate writes the certificate, which is good for loopback, and its key into one file.
func (f *floor) saveCertificate(path string) error {
	key, err := x509.MarshalPKCS8PrivateKey(f.secure.TLS.Certificates[0].PrivateKey)
	if err != nil {
		return err
	}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: f.secure.Certificate().Raw})
	return os.WriteFile(path, append(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600)
}
