package terminal

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
)

func TestPrepareAnnouncesTheKeysThatWereMeantOrNone(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"Table": {"KeySchema": [{"AttributeName": "pk"}],
			"AttributeDefinitions": [{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "cup", "AttributeType": "S"}],
			"GlobalSecondaryIndexes": [{"IndexName": "by-cup", "KeySchema": [{"AttributeName": "cup"}]}]}}`)
	}))
	defer router.Close()
	for name, c := range map[string]struct{ table, file, keys, rejection string }{
		"UTF-8":                 {table: "scores", file: "ü\r\n", keys: "[map[pk:map[S:ü]]]"},
		"UTF-8 with a mark":     {table: "scores", file: "\ufeffü\r\n", keys: "[map[pk:map[S:ü]]]"},
		"UTF-16":                {table: "scores", file: "\xff\xfe\xfc\x00\r\x00\n\x00", keys: "[map[pk:map[S:ü]]]"},
		"an index":              {table: "scores/index/by-cup", file: "ü", keys: "[map[cup:map[S:ü]]]"},
		"UTF-16 without a mark": {table: "scores", file: "a\x00\n\x00", rejection: "UTF-8"},
		"Windows-1252":          {table: "scores", file: "\xfc\r\n", rejection: "UTF-8"},
		"two marked files":      {table: "scores", file: "\ufeffa\n\ufeffb\n", rejection: "UTF-8"},
		"no such index":         {table: "scores/index/by_cup", file: "ü", rejection: "no global index"},
	} {
		path := filepath.Join(t.TempDir(), "keys")
		if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		access := Access{client: client.New([]string{router.URL}, "id", "secret")}
		prepare := Prepare{OnTable: OnTable{Table: c.table, Access: access}, KeysFile: file, For: time.Hour}
		in, err := prepare.announcement(t.Context())
		if c.rejection == "" && (err != nil || fmt.Sprint(in["Keys"]) != c.keys) || !strings.Contains(fmt.Sprint(err), c.rejection) {
			t.Errorf("%s: announced %q, with the error %v", name, in["Keys"], err)
		}
	}
}
