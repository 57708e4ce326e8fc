package backup

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

type object = map[string]any

// A standIn serves the table "scores" by the rules in DynamoDB's documents, and takes every liberty that they allow. Its pages are
// short or empty, it throttles, its iterators expire, its sequence numbers grow longer, and it lists its shards two at a time.
type standIn struct {
	*httptest.Server
	mu        sync.Mutex
	items     map[string]object // by partition key
	shards    []*standInShard   // in the order of their making
	iterators map[string]standInIterator
	sequence  int
	calls     int
	disabled  bool
	replicas  []object
	expiresBy string
	denied    string // a call
	busy      bool   // it is written to whenever it is read, so that no pause of the test makes it seem idle
}

type standInShard struct {
	id, parent   string
	first, last  uint32 // of its keys' hashes
	start        int
	records      []object
	sequences    []int
	trimmed      int // how many of its records
	closed, gone bool
}

type standInIterator struct {
	shard *standInShard
	next  int
}

func startStandIn(t *testing.T) *standIn {
	s := &standIn{items: map[string]object{}, iterators: map[string]standInIterator{}, sequence: 900}
	s.addShard("", 0, 1<<31)
	s.addShard("", 1<<31+1, 1<<32-1)
	s.Server = httptest.NewServer(s)
	t.Cleanup(s.Close)
	return s
}

func (s *standIn) addShard(parent string, first, last uint32) {
	s.shards = append(s.shards, &standInShard{id: fmt.Sprintf("shardId-%020d", len(s.shards)), parent: parent, first: first, last: last, start: s.sequence + 1})
}

func (s *standIn) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// rotate closes every shard. The first gets two children, and the others one.
func (s *standIn) rotate() {
	split := true
	for _, shard := range s.shards {
		if middle := shard.first/2 + shard.last/2; !shard.closed && split {
			s.addShard(shard.id, shard.first, middle)
			s.addShard(shard.id, middle+1, shard.last)
		} else if !shard.closed {
			s.addShard(shard.id, shard.first, shard.last)
		}
		split, shard.closed = split && shard.closed, true
	}
}

// write gives an item a count that is higher than any before, or deletes it.
func (s *standIn) write(player string, deletes bool) {
	s.sequence++
	keys := object{"pk": object{"S": player}, "sk": object{"N": "0"}}
	change := object{"Keys": keys, "SequenceNumber": fmt.Sprint(s.sequence), "ApproximateCreationDateTime": time.Now().Unix()}
	record := object{"eventName": "REMOVE", "dynamodb": change}
	if delete(s.items, player); !deletes {
		s.items[player] = object{"pk": keys["pk"], "sk": keys["sk"], "n": object{"N": fmt.Sprint(s.sequence)}}
		record["eventName"], change["NewImage"] = "MODIFY", s.items[player]
	}
	for _, shard := range s.shards {
		if hash := crc32.ChecksumIEEE([]byte(player)); !shard.closed && shard.first <= hash && hash <= shard.last {
			shard.records, shard.sequences = append(shard.records, record), append(shard.sequences, s.sequence)
		}
	}
}

type standInKey struct{ Pk struct{ S string } }

type standInRequest struct {
	Segment, TotalSegments                                                           uint32
	ExclusiveStartKey                                                                standInKey
	RequestItems                                                                     map[string]struct{ Keys []json.RawMessage }
	ExclusiveStartShardId, ShardId, ShardIteratorType, SequenceNumber, ShardIterator string
}

// A standInError is the name of an exception.
type standInError string

func (s *standIn) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var in standInRequest
	_ = json.NewDecoder(r.Body).Decode(&in)
	_, call, _ := strings.Cut(r.Header.Get("X-Amz-Target"), ".")
	s.mu.Lock()
	defer s.mu.Unlock()
	out := s.answer(call, in)
	if failure, failed := out.(standInError); failed {
		w.WriteHeader(http.StatusBadRequest)
		out = object{"__type": "com.amazonaws.dynamodb.v20120810#" + failure}
	}
	_ = json.NewEncoder(w).Encode(out)
}

func (s *standIn) answer(call string, in standInRequest) any {
	if s.calls++; s.calls%11 == 0 {
		return standInError("LimitExceededException")
	}
	switch call {
	case s.denied:
		return standInError("AccessDeniedException")
	case "ListTables":
		return object{"TableNames": []string{"scores"}}
	case "DescribeTimeToLive":
		return object{"TimeToLiveDescription": object{"TimeToLiveStatus": map[bool]string{false: "DISABLED", true: "ENABLED"}[s.expiresBy != ""], "AttributeName": s.expiresBy}}
	case "DescribeTable":
		return object{"Table": object{
			"TableId": "1", "Replicas": s.replicas, "TableStatus": "ACTIVE", "LatestStreamArn": "arn:aws:dynamodb:eu-west-1:1:table/scores/stream/1",
			"KeySchema":            []object{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": "sk", "KeyType": "RANGE"}},
			"AttributeDefinitions": []object{{"AttributeName": "pk", "AttributeType": "S"}, {"AttributeName": "sk", "AttributeType": "N"}},
			"StreamSpecification":  object{"StreamEnabled": !s.disabled, "StreamViewType": "NEW_IMAGE"},
		}}
	case "UpdateTable":
		for _, shard := range s.shards {
			shard.closed, s.disabled = true, true
		}
	case "Scan":
		return s.scan(in)
	case "BatchGetItem":
		keys, found := in.RequestItems["scores"].Keys, []object{}
		served := min(len(keys), 30)
		for _, text := range keys[:served] {
			if key := new(standInKey); json.Unmarshal(text, key) == nil && s.items[key.Pk.S] != nil {
				found = append(found, s.items[key.Pk.S])
			}
		}
		return object{"Responses": object{"scores": found}, "UnprocessedKeys": object{"scores": object{"Keys": keys[served:]}}}
	case "DescribeStream":
		return s.describeStream(in.ExclusiveStartShardId)
	case "GetShardIterator":
		return s.seek(in)
	case "GetRecords":
		return s.getRecords(in.ShardIterator)
	}
	return object{}
}

func (s *standIn) scan(in standInRequest) any {
	items := []object{}
	for _, player := range slices.Sorted(maps.Keys(s.items)) {
		if player <= in.ExclusiveStartKey.Pk.S || in.TotalSegments > 0 && crc32.ChecksumIEEE([]byte(player))%in.TotalSegments != in.Segment {
			continue
		} else if items = append(items, s.items[player]); len(items) == 10 {
			return object{"Items": items, "LastEvaluatedKey": object{"pk": object{"S": player}, "sk": object{"N": "0"}}}
		}
	}
	return object{"Items": items}
}

func (s *standIn) describeStream(after string) any {
	page := object{"StreamStatus": map[bool]string{false: "ENABLED", true: "DISABLED"}[s.disabled]}
	var listed []object
	for _, shard := range s.shards {
		if shard.gone || shard.id <= after {
			continue
		}
		sequences := object{"StartingSequenceNumber": fmt.Sprint(shard.start)}
		if shard.closed {
			sequences["EndingSequenceNumber"] = fmt.Sprint(slices.Max(append([]int{shard.start}, shard.sequences...)))
		}
		if listed = append(listed, object{"ShardId": shard.id, "ParentShardId": shard.parent, "SequenceNumberRange": sequences}); len(listed) == 2 {
			page["LastEvaluatedShardId"] = shard.id
			break
		}
	}
	page["Shards"] = listed
	return object{"StreamDescription": page}
}

func (s *standIn) seek(in standInRequest) any {
	i := slices.IndexFunc(s.shards, func(shard *standInShard) bool { return shard.id == in.ShardId && !shard.gone })
	if i < 0 {
		return standInError("ResourceNotFoundException")
	}
	at, sequence := standInIterator{shard: s.shards[i]}, 0
	_, _ = fmt.Sscan(in.SequenceNumber, &sequence)
	switch in.ShardIteratorType {
	case "TRIM_HORIZON":
		at.next = at.shard.trimmed
	case "LATEST":
		at.next = len(at.shard.records)
	case "AT_SEQUENCE_NUMBER":
		at.next, _ = slices.BinarySearch(at.shard.sequences, sequence)
	case "AFTER_SEQUENCE_NUMBER":
		at.next, _ = slices.BinarySearch(at.shard.sequences, sequence+1)
	}
	if at.next < at.shard.trimmed {
		return standInError("TrimmedDataAccessException")
	}
	return object{"ShardIterator": s.issue(at)}
}

func (s *standIn) issue(at standInIterator) string {
	s.iterators[fmt.Sprint(s.calls)] = at
	return fmt.Sprint(s.calls)
}

func (s *standIn) getRecords(iterator string) any {
	at, valid := s.iterators[iterator]
	switch {
	case !valid || s.calls%37 == 0 && at.shard.trimmed == 0: // or no run could ever begin on that shard
		return standInError("ExpiredIteratorException")
	case at.shard.gone || at.next < at.shard.trimmed:
		return standInError("TrimmedDataAccessException")
	case at.shard.closed && at.next == len(at.shard.records):
		return object{"Records": []object{}}
	}
	end := min(at.next+s.calls%3*20, len(at.shard.records)) // every third page is empty, wherever it is
	for i := 0; s.busy && i < 30; i++ {
		s.write(fmt.Sprint("player", i), false)
		end = len(at.shard.records)
	}
	return object{"Records": append([]object{}, at.shard.records[at.next:end]...), "NextShardIterator": s.issue(standInIterator{at.shard, end})}
}

// snapshot returns the items as site.scan does.
func (s *standIn) snapshot() map[string]attributes {
	s.mu.Lock()
	defer s.mu.Unlock()
	items := map[string]attributes{}
	for player, item := range s.items {
		var n int64
		_, _ = fmt.Sscan(item["n"].(object)["N"].(string), &n)
		items[player+"/0"] = key(player, 0)
		items[player+"/0"]["n"] = number(n)
	}
	return items
}
