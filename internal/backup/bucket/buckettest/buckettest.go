// Package buckettest runs an S3-compatible server for tests.
package buckettest

import (
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Credentials are for the environment of whoever uses the server, which accepts any.
var Credentials = map[string]string{"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any", "AWS_EC2_METADATA_DISABLED": "true"}

// S3 starts a server that ends with the test, and returns the location of an empty bucket on it.
func S3(t testing.TB) string {
	store := s3mem.New()
	if err := store.CreateBucket("vault"); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(gofakes3.New(store).Server())
	t.Cleanup(server.Close)
	return "s3://vault/heatsink?endpoint=" + server.URL
}
