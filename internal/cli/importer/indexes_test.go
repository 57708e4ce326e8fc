package importer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/cli/client"
)

// H1341.
func TestAnIndexIsDroppedOnceAnotherHasBeenMade(t *testing.T) {
	tries := 0
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer, status := object{}, map[bool]string{false: "ACTIVE", true: "DELETING"}[tries > 1]
		switch _, call, _ := strings.Cut(r.Header.Get("X-Amz-Target"), "."); call {
		case "DescribeTable":
			answer["Table"] = object{"TableStatus": "ACTIVE", "GlobalSecondaryIndexes": []object{{"IndexName": "old", "IndexStatus": status}}}
		case "UpdateTable":
			if tries++; tries == 1 {
				w.WriteHeader(http.StatusBadRequest)
				answer["__type"], answer["message"] = "com.amazonaws.dynamodb.v20120810#LimitExceededException", "only one index can be created or deleted at a time"
			}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer router.Close()
	if err := dropIndex(t.Context(), &claim{to: client.New([]string{router.URL}, "id", "secret"), fence: client.Fence{Importer: fenceOf(slices.Values([]string{}))}}, "players", "old"); err != nil || tries != 2 {
		t.Errorf("after %d tries: %v", tries, err)
	}
}
