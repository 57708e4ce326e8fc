package buckettest

import (
	"net"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// startMinIO returns the address of a server that has the bucket.
func startMinIO(t testing.TB, program string) *url.URL {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := &url.URL{Scheme: "http", Host: free.Addr().String()}
	_ = free.Close() // it only found a port
	id, secret := Credentials["AWS_ACCESS_KEY_ID"], Credentials["AWS_SECRET_ACCESS_KEY"]
	server := exec.CommandContext(t.Context(), program, "server", "--quiet", "--address", address.Host, t.TempDir())
	server.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + id, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	server.Stderr = t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // it has been killed
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: new(address.String()), UsePathStyle: true, Credentials: credentials.NewStaticCredentialsProvider(id, secret, ""),
	})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if _, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucketName)}); err == nil {
			return address
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}
