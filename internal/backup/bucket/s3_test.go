package bucket

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
)

// stubStore opens a bucket on a store that answers as told. Its key is in a credentials file, and setKey replaces it.
func stubStore(t *testing.T, answer http.HandlerFunc) (b Bucket, setKey func(id string)) {
	file := filepath.Join(t.TempDir(), "credentials")
	setKey = func(id string) {
		if err := os.WriteFile(file, []byte("[default]\naws_access_key_id="+id+"\naws_secret_access_key=any\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setKey("FIRST")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": file, "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "",
	} {
		t.Setenv(name, value)
	}
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	b, err := Open(t.Context(), "s3://vault?endpoint="+server.URL)
	if err != nil {
		t.Fatal(err)
	}
	return b, setKey
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestNoCallFailsAfterTheStoresKeyIsRotated(t *testing.T) {
	var valid atomic.Value
	b, setKey := stubStore(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "Credential="+valid.Load().(string)+"/") {
			refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
			return
		}
		w.Header().Set("Last-Modified", "Mon, 04 Jan 2027 10:00:00 GMT")
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	})
	ctx := t.Context()
	valid.Store("FIRST")
	for name, call := range map[string]func() error{
		"Put":      func() error { return b.Put(ctx, "a", []byte("x")) },
		"Get":      func() error { _, err := b.Get(ctx, "a"); return err },
		"Modified": func() error { _, err := b.Modified(ctx, "a"); return err },
		"List":     func() error { _, err := b.List(ctx, "a"); return err },
		"Delete":   func() error { return b.Delete(ctx, "a") },
	} {
		before := call()
		setKey(name)
		valid.Store(name)
		if err := errors.Join(before, call()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	valid.Store("NOBODY'S")
	if err := b.Put(ctx, "a", nil); !strings.Contains(fmt.Sprint(err), "InvalidAccessKeyId") {
		t.Errorf("with no valid key: %v", err)
	}
}

func TestAnUploadHasAnMD5AndNothingThatOnlyAmazonTakes(t *testing.T) {
	b, _ := stubStore(t, func(_ http.ResponseWriter, r *http.Request) {
		if sum := r.Header.Get("Content-Md5"); sum != "0d0hDWsTEss0K1bQK9XmUQ==" {
			t.Errorf("its MD5 is %q", sum)
		}
		sent := strings.ToLower(fmt.Sprint(r.URL, r.Header))
		for _, extra := range []string{"x-id", "accept-encoding", "x-amz-checksum", "x-amz-trailer", "aws-chunked", "100-continue"} {
			if strings.Contains(sent, extra) {
				t.Errorf("it has %s: %s", extra, sent)
			}
		}
	})
	if err := b.Put(t.Context(), "a", make([]byte, 3<<20)); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheStoresOwnWordShowsThatAnObjectIsMissing(t *testing.T) {
	for code, missing := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false, "": false} {
		b, _ := stubStore(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusNotFound, code) })
		_, getErr := b.Get(t.Context(), "a")
		if deleteErr := b.Delete(t.Context(), "a"); errors.Is(getErr, fs.ErrNotExist) != missing || (deleteErr == nil) != missing {
			t.Errorf("after %q, Get gave %v, and Delete %v", code, getErr, deleteErr)
		}
	}
}

func TestAListIsWholeOrAnError(t *testing.T) {
	const first = "<IsTruncated>true</IsTruncated><Contents><Key>a/</Key></Contents><Contents><Key>a/1</Key><Size>1</Size></Contents>"
	const token, last = "<NextContinuationToken>a b+c</NextContinuationToken>", "<IsTruncated>false</IsTruncated><Contents><Key>a/2</Key><Size>2</Size></Contents>"
	for name, c := range map[string]struct {
		pages map[string]string // by continuation token
		want  map[string]int64
	}{
		"two pages, and a folder": {map[string]string{"": first + token, "a b+c": last}, map[string]int64{"a/1": 1, "a/2": 2}},
		"an empty answer":         {nil, nil},
		"an empty second page":    {map[string]string{"": first + token}, nil},
		"an object with no size":  {map[string]string{"": strings.Replace(last, "<Size>2</Size>", "", 1)}, nil},
		"no token":                {map[string]string{"": first}, nil},
		"a token that is ignored": {map[string]string{"": first + token, "a b+c": first + token}, nil},
	} {
		b, _ := stubStore(t, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", c.pages[r.URL.Query().Get("continuation-token")])
		})
		if found, err := b.List(t.Context(), "a"); !maps.Equal(found, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%s: got %v, %v", name, found, err)
		}
	}
}

// A restore takes this date for the backup's end, and one of zero would say that every retry had long been sent.
func TestAnObjectWithNoDateIsAnError(t *testing.T) {
	b, _ := stubStore(t, func(http.ResponseWriter, *http.Request) {})
	if at, err := b.Modified(t.Context(), "a"); err == nil {
		t.Errorf("it is dated %v", at)
	}
}

func TestAnEmptyAnswerIsAnEmptyObjectOnlyIfThatIsListed(t *testing.T) {
	b, _ := stubStore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>"+
				"<Contents><Key>empty</Key><Size>0</Size></Contents><Contents><Key>full</Key><Size>1</Size></Contents></ListBucketResult>")
		}
	})
	for _, name := range []string{"empty", "full", "absent"} {
		if _, err := b.Get(t.Context(), name); (err == nil) != (name == "empty") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFullStoreSaysSoAsAFullDiskDoes(t *testing.T) {
	for code, status := range map[string]int{"StorageFull": http.StatusInsufficientStorage, "QuotaExceeded": http.StatusForbidden, "AccessDenied": http.StatusForbidden} {
		b, _ := stubStore(t, func(w http.ResponseWriter, _ *http.Request) { refuse(w, status, code) })
		if err := b.Put(t.Context(), "a", nil); errors.Is(err, syscall.ENOSPC) == (code == "AccessDenied") {
			t.Errorf("%s became %v", code, err)
		}
	}
}

func TestAWriteOnceBucketTakesARetryOfAPutAndNoOtherBytes(t *testing.T) {
	b, _ := stubStore(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			fmt.Fprint(w, "first")
		} else {
			refuse(w, http.StatusForbidden, "RetentionPolicyNotMet")
		}
	})
	if err := b.Put(t.Context(), "a", []byte("first")); err != nil {
		t.Errorf("the same bytes: %v", err)
	}
	if err := b.Put(t.Context(), "a", []byte("second")); err == nil {
		t.Error("other bytes were taken for stored")
	}
}

// H1560
func TestBurstsOfCallsShareTheirConnections(t *testing.T) {
	const burst, bursts = 64, 8
	var ports sync.Map
	var gathered atomic.Pointer[sync.WaitGroup]
	b, _ := stubStore(t, func(_ http.ResponseWriter, r *http.Request) {
		ports.Store(r.RemoteAddr, true)
		gathered.Load().Done()
		gathered.Load().Wait() // so that each call of a burst needs a connection
	})
	for range bursts {
		var calls, arrivals sync.WaitGroup
		arrivals.Add(burst)
		gathered.Store(&arrivals)
		for range burst {
			calls.Go(func() {
				if err := b.Delete(t.Context(), "a"); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	}
	used := 0
	for range ports.Range {
		used++
	}
	if used > 2*burst {
		t.Errorf("%d bursts of %d calls used %d ports", bursts, burst, used)
	}
}
