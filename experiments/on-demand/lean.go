package main

import (
	"bufio"
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// A lean client costs a tenth of the SDK's CPU, so that one machine can offer the whole load on time. It never retries.
type lean struct {
	address, accessKey, scope, date string
	signingKey                      []byte
	room                            chan struct{} // for calls at once
	idle                            chan *connection
}

type connection struct {
	net.Conn
	in *bufio.Reader
}

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

func newLean(m manifest, address string) *lean {
	l := &lean{address: address, accessKey: m.AccessKey, date: time.Now().UTC().Format("20060102T150405Z"), room: make(chan struct{}, pool), idle: make(chan *connection, pool)}
	l.scope, l.signingKey = l.date[:8]+"/anywhere/dynamodb/aws4_request", []byte("AWS4"+m.SecretKey)
	for _, part := range []string{l.date[:8], "anywhere", "dynamodb", "aws4_request"} {
		l.signingKey = mac(l.signingKey, part)
	}
	return l
}

func (l *lean) call(table string, write, strong bool) error {
	key := randomKey()
	target, body := "GetItem", fmt.Sprintf(`{"TableName":%q,"ConsistentRead":%t,"Key":{"pk":{"S":%q}}}`, table, strong, key)
	if write {
		target, body = "PutItem", fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":%q},"v":{"S":%q}}}`, table, key, valueOf(key))
	}
	answer, err := l.post("DynamoDB_20120810."+target, body)
	if err == nil && string(answer) != "{}" && !bytes.Contains(answer, []byte(valueOf(key))) {
		log.Fatalf("%s has the wrong value", key)
	}
	return err
}

func (l *lean) post(target, body string) ([]byte, error) {
	const signed = "amz-sdk-invocation-id;host;x-amz-date;x-amz-target"
	fields := fmt.Sprintf("amz-sdk-invocation-id:%x\nhost:%s\nx-amz-date:%s\nx-amz-target:%s\n", rand.Uint64(), l.address, l.date, target)
	canonical := fmt.Sprintf("POST\n/\n\n%s\n%s\n%x", fields, signed, sha256.Sum256([]byte(body)))
	signature := mac(l.signingKey, fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", l.date, l.scope, sha256.Sum256([]byte(canonical))))
	request := fmt.Appendf(nil, "POST / HTTP/1.1\r\n%sAuthorization: AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x\r\nContent-Length: %d\r\n\r\n%s",
		bytes.ReplaceAll([]byte(fields), []byte("\n"), []byte("\r\n")), l.accessKey, l.scope, signed, signature, len(body), body)

	l.room <- struct{}{}
	defer func() { <-l.room }()
	var c *connection
	select {
	case c = <-l.idle:
	default:
		conn, err := net.Dial("tcp", l.address)
		if err != nil {
			return nil, err
		}
		c = &connection{conn, bufio.NewReader(conn)}
	}
	answer, ok, err := c.exchange(request)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	if l.idle <- c; !ok {
		return nil, errors.New(string(answer))
	}
	return answer, nil
}

func (c *connection) exchange(request []byte) (answer []byte, ok bool, err error) {
	if _, err := c.Write(request); err != nil {
		return nil, false, err
	}
	for {
		line, err := c.in.ReadSlice('\n')
		if err != nil {
			return nil, false, err
		}
		line = bytes.TrimSpace(line)
		ok = ok || bytes.HasPrefix(line, []byte("HTTP/1.1 200"))
		if length, found := bytes.CutPrefix(line, []byte("Content-Length: ")); found {
			n, _ := strconv.Atoi(string(length))
			answer = make([]byte, n)
		} else if len(line) == 0 {
			_, err = io.ReadFull(c.in, answer)
			return answer, ok, err
		}
	}
}
