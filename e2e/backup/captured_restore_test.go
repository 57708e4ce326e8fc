package backup

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/sigv4"
)

// "A request that is captured or delayed never applies twice, however it is altered and however late it comes."
// A table that is restored under its old name holds the write's effect, and so must not take its bytes again.
func TestACapturedWriteDoesNotApplyAgainToItsRestoredTable(t *testing.T) {
	if knownbug.FailsSlowly(t, "D10") {
		return
	}
	t.Parallel()
	_, cfg := inFolder(t)
	s := start(t, cfg)
	s.createTable("purses", 1)

	const body = `{"TableName":"purses","Key":{"pk":{"S":"ann"},"sk":{"N":"1"}},"UpdateExpression":"ADD gold :n","ExpressionAttributeValues":{":n":{"N":"100"}}}`
	m := s.Manifest()
	router := m.Endpoints()[0]
	header, head := http.Header{"Host": {router}, "Content-Length": {fmt.Sprint(len(body))}}, new(strings.Builder)
	sigv4.NewSigner(m.AccessKey, m.SecretKey).SignWrite(header, router, client.Dynamo+"UpdateItem", "a signed ID", []byte(body), time.Now())
	check(t, header.Write(head))
	send := func(when string) {
		conn, err := net.Dial("tcp", router)
		check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "POST / HTTP/1.1\r\n"+head.String()+"\r\n"+body)
		check(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(t, err)
		defer response.Body.Close()
		if gold, _ := s.scan("purses")["ann/1"]["gold"].(*types.AttributeValueMemberN); gold == nil || gold.Value != "100" {
			t.Fatalf("sent %s, the write that adds 100 got status %d, and the item has %+v", when, response.StatusCode, gold)
		}
	}
	send("once")
	send("twice")

	time.Sleep(2 * time.Second) // a signature is dated to the second
	arn := s.backUp("purses")
	check(t, s.operator.DeleteTable(s.ctx, "purses"))
	_, err := s.restore(arn, "purses")
	check(t, err)
	s.awaitActive("purses")
	send("again after the restore")
}
