// Package buckettest runs an S3-compatible server for tests.
package buckettest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const bucketName = "vault"

// Credentials are for the environment of whoever uses the server.
var Credentials = map[string]string{"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any-secret", "AWS_EC2_METADATA_DISABLED": "true"}

// A Server has one bucket, and ends with its test.
type Server struct {
	Location string
	Down     atomic.Bool // it then answers every request with a 503
}

// S3 starts a server, and returns the location of its empty bucket.
func S3(t testing.TB) string { return Start(t).Location }

// Start starts a stand-in, or MinIO if HEATSINK_TEST_MINIO names that program.
func Start(t testing.TB) *Server {
	var store http.Handler
	if program := os.Getenv("HEATSINK_TEST_MINIO"); program != "" {
		store = httputil.NewSingleHostReverseProxy(startMinIO(t, program))
	} else {
		objects := s3mem.New()
		if err := objects.CreateBucket(bucketName); err != nil {
			t.Fatal(err)
		}
		store = gofakes3.New(objects).Server()
	}
	s := new(Server)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.Down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.Location = "s3://" + bucketName + "/heatsink?endpoint=" + server.URL
	return s
}
