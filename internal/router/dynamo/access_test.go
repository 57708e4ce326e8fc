package dynamo

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

func TestABadSignatureHasNoEffect(t *testing.T) {
	d := openDoor(t)
	for _, c := range []struct {
		kind, mention string
		spoil         func(*door)
	}{
		{"MissingAuthenticationTokenException", "", func(d *door) { d.alter = func(r *http.Request) { r.Header.Del("Authorization") } }},
		{"IncompleteSignatureException", "", func(d *door) { d.alter = func(r *http.Request) { r.Header.Set("Authorization", "root") } }},
		{"UnrecognizedClientException", "", func(d *door) { d.signer = sigv4.NewSigner("nobody", "") }},
		{"InvalidSignatureException", "does not match", func(d *door) { d.signer = sigv4.NewSigner("root", "a guess") }},
		{"InvalidSignatureException", "Signature expired", func(d *door) { d.skew = -time.Hour }},
		{"InvalidSignatureException", "Signature not yet current", func(d *door) { d.skew = time.Hour }},
		{"InvalidSignatureException", "does not match", func(d *door) {
			d.alter = func(r *http.Request) { r.Header.Set("X-Amz-Target", dynamoDB+"DeleteItem") }
		}},
		{"InvalidSignatureException", "does not match", func(d *door) {
			d.alter = func(r *http.Request) {
				r.Body = io.NopCloser(strings.NewReader(strings.NewReplacer("'", `"`, "1", "9").Replace(putAnn)))
			}
		}},
	} {
		spoilt := *d
		c.spoil(&spoilt)
		if spoilt.call("PutItem", putAnn).fails(400, c.kind, c.mention).header.Get("Date") == "" {
			t.Error("no Date by which to correct a clock")
		}
	}
	d.call("GetItem", getAnn).is(`{}`)
}

func TestARouterThatDoesNotKnowTheTimeRejectsNoDate(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.backend.(*fakeCluster).date = clock.Clock{} })
	d.call("GetItem", getAnn).is(`{}`)
	d.skew = time.Hour
	d.call("GetItem", getAnn).fails(503, "ServiceUnavailable", "cluster's time").has("Date", "")
}

func TestARevokedKeyStopsWorking(t *testing.T) {
	key := &wire.AccessKey{Tables: []string{"*"}, Read: true}
	d := openDoor(t).as(key)
	d.call("GetItem", getAnn).is(`{}`)
	d.with(func() { delete(d.keys, key.Id) })
	d.call("GetItem", getAnn).fails(400, "UnrecognizedClientException", "")
}

func TestRights(t *testing.T) {
	d := openDoor(t)
	const players, arn = `{'TableName':'players'}`, `{'ResourceArn':'arn:aws:dynamodb:local:0:table/players'}`
	clients := map[string]*door{
		"reader":   d.as(&wire.AccessKey{Tables: []string{"play*"}, Read: true}),
		"writer":   d.as(&wire.AccessKey{Tables: []string{"bags", "players"}, Write: true}),
		"admin":    d.as(&wire.AccessKey{Tables: []string{"p*"}, Admin: true}),
		"ruler":    d.as(&wire.AccessKey{Tables: []string{"*"}, Admin: true}),
		"stranger": d.as(&wire.AccessKey{Tables: []string{"bags", "play"}, Read: true, Write: true, Admin: true}),
	}
	const backup = `'BackupArn':'arn:aws:dynamodb:local:0:table/players/backup/1'`
	const streamARN = `{'StreamArn':'arn:aws:dynamodb:local:0:table/players/stream/1'}`
	tested := map[*route]bool{}
	for _, c := range []struct{ calls, body, allowed string }{
		{"GetItem", getAnn, "reader"},
		{"Scan", players, "reader"},
		{"Query", `{'TableName':'players','KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'ann'}}}`, "reader"},
		{"BatchGetItem", `{'RequestItems':{'players':{'Keys':[{'pk':{'S':'ann'}}]}}}`, "reader"},
		{"TransactGetItems", actions(`{'Get':` + getAnn + `}`), "reader"},
		{"TransactWriteItems", actions(giveSword, `{'Put':`+putAnn+`}`), "writer"},
		{"PutItem", putAnn, "writer"},
		{"UpdateItem DeleteItem", getAnn, "writer"},
		{"UpdateItem", payAnn, ""}, // it returns attributes, so it takes both rights
		{"DeleteItem", `{` + ann + `,'ReturnValuesOnConditionCheckFailure':'ALL_OLD'}`, ""},
		{"BatchWriteItem", `{'RequestItems':{'bags':[{'DeleteRequest':{'Key':{'pk':{'S':'a'},'sk':{'N':'1'}}}}],'players':[` + putAnnEntry + `]}}`, "writer"},
		{"GetItem", `{'TableName':'void','Key':{}}`, ""}, // nor may anyone learn that it doesn't exist
		{"DescribeTable DescribeTimeToLive DescribeContinuousBackups", players, "reader writer admin ruler"},
		{"ListTagsOfResource", arn, "reader writer admin ruler"},
		{"DescribeBackup", `{` + backup + `}`, "reader writer admin ruler"},
		{Streams + "ListStreams", `{}`, "reader writer admin ruler stranger"},
		{Streams + "ListStreams", players, "reader writer admin ruler"},
		{Streams + "DescribeStream", streamARN, "reader writer admin ruler"},
		{Streams + "GetShardIterator", streamARN, "reader"},
		{Streams + "GetRecords", `{'ShardIterator':'` + stream.Iterator{}.Token(&wire.Table{Name: "players"}) + `'}`, "reader"},
		{"CreateBackup", players, "admin ruler"},
		{"DeleteBackup", `{` + backup + `}`, "admin ruler"},
		{"RestoreTableFromBackup", `{` + backup + `,'TargetTableName':'players2'}`, "admin ruler"},
		{"RestoreTableFromBackup", `{` + backup + `,'TargetTableName':'bags'}`, "ruler"},
		{"Heatsink.RestoreTableWithSettings", `{` + backup + `,'TargetTableName':'players2'}`, "admin ruler"},
		{"Heatsink.RestoreTableWithSettings", `{` + backup + `,'TargetTableName':'bags'}`, "ruler"},
		{"UpdateContinuousBackups", players, "admin ruler"},
		{"RestoreTableToPointInTime Heatsink.RestoreTableToTimeWithSettings", `{'SourceTableName':'players','UseLatestRestorableTime':true,'TargetTableName':'players2'}`, "admin ruler"},
		{"RestoreTableToPointInTime Heatsink.RestoreTableToTimeWithSettings", `{'SourceTableName':'players','UseLatestRestorableTime':true,'TargetTableName':'bags'}`, "ruler"},
		{"RestoreTableToPointInTime Heatsink.RestoreTableToTimeWithSettings", `{'SourceTableName':'bags','UseLatestRestorableTime':true,'TargetTableName':'players2'}`, "ruler"},
		{"Heatsink.DescribeTimelines", players, "reader writer admin ruler"},
		{"Heatsink.ListTimelines", `{}`, "ruler"},
		{"ExportTableToPointInTime", `{'TableArn':'players'}`, "admin ruler"},
		{"ImportTable", `{'TableCreationParameters':` + players + `}`, "admin ruler"},
		{"ImportTable", `{'TableCreationParameters':{'TableName':'void'}}`, "ruler"},
		{"DescribeExport", `{'ExportArn':'arn::table/players/export/1'}`, "reader writer admin ruler"},
		{"DescribeImport", `{'ImportArn':'arn::table/players/import/1'}`, "reader writer admin ruler"},
		{"ListExports ListImports", `{}`, "reader writer admin ruler stranger"},
		{"Heatsink.CreateBackupSet", `{}`, "ruler"},
		{"Heatsink.DescribeBackupSet", `{}`, "ruler"},
		{"Heatsink.ListBackupSets", `{}`, "ruler"},
		{"Heatsink.DeleteBackupSet", `{}`, "ruler"},
		{"ListTables ListBackups", `{}`, "reader writer admin ruler stranger"},
		{"CreateTable UpdateTable DeleteTable UpdateTimeToLive", players, "admin ruler"},
		{"TagResource UntagResource", arn, "admin ruler"},
		{"Heatsink.DescribePartitions Heatsink.LocateKeys Heatsink.SplitPartition Heatsink.MergePartitions Heatsink.PrepareTable", players, "admin ruler"},
		{"Heatsink.MovePartition", players, "ruler"},
		{"Heatsink.RebuildMap", players, "ruler"},
		{"Heatsink.TrustClocks", `{}`, "ruler"},
		{"Heatsink.DrainNode Heatsink.UndrainNode Heatsink.RemoveNode Heatsink.DeclareNodeLost Heatsink.AssessNodeLoss", `{}`, "ruler"},
		{"Heatsink.CreateAccessKey Heatsink.ListAccessKeys Heatsink.RevokeAccessKey", `{}`, "ruler"},
	} {
		for call := range strings.FieldsSeq(c.calls) {
			tested[d.server.routes[call]], tested[d.server.routes[dynamoDB+call]] = true, true
			for who, client := range clients {
				answer := client.call(call, c.body)
				if denied := strings.Contains(answer.body, "AccessDeniedException"); denied == strings.Contains(c.allowed, who) {
					t.Errorf("%s by the %s: %s", call, who, answer.body)
				}
			}
		}
	}
	for target, route := range d.server.routes {
		if !tested[route] {
			t.Errorf("who may call %s?", target)
		}
	}
}

func TestAKeyWithoutTheRightGetsNothingDecoded(t *testing.T) {
	d := openDoor(t).as(&wire.AccessKey{Tables: []string{"players"}, Read: true})
	for _, call := range []string{"CreateTable", "PutItem", "BatchWriteItem", "Heatsink.DrainNode"} {
		d.call(call, `not JSON`).fails(400, "AccessDeniedException", "")
	}
	for _, call := range []string{"GetItem", "Query", "Scan"} {
		d.call(call, `{'TableName':'bags','ProjectionExpression':'!'}`).fails(400, "AccessDeniedException", "bags")
	}
}

func TestNoAnswerTellsWhetherAnothersTableExists(t *testing.T) {
	d := openDoor(t).as(&wire.AccessKey{Tables: []string{"bags"}, Read: true, Write: true})
	for _, c := range [][2]string{
		{"BatchGetItem", `{'RequestItems':{'players':{'Keys':[]}}}`},
		{"BatchGetItem", `{'RequestItems':{'players':7}}`},
		{"BatchGetItem", `{'RequestItems':{'players':{'Keys':[{}]}}}`},
		{"BatchWriteItem", `{'RequestItems':{'players':[]}}`},
		{"BatchWriteItem", `{'RequestItems':{'players':[{}]},'Unknown':1}`},
		{"GetItem", `{'TableName':'players'}`},
		{"PutItem", `{'TableName':'players','Item':7}`},
		{"Query", `{'TableName':'players'}`},
	} {
		present, absent := d.call(c[0], c[1]), d.call(c[0], strings.Replace(c[1], "players", "nothing", 1))
		if strings.ReplaceAll(present.body, "players", "nothing") != absent.body {
			t.Errorf("%s %s:\n%s\n%s", c[0], c[1], present.body, absent.body)
		}
	}
}

// It isn't parallel, since it takes over the log.
func TestTheAuditLogShowsWhatWasDecoded(t *testing.T) {
	lines := make(lineWriter, 100)
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewJSONHandler(lines, nil)))
	d := startDoor(t, Config{}, func(*Server) {})
	pad := strings.Repeat("x", 2000)
	d.call("Heatsink.CreateAccessKey", `{'Rights':['read'],'Tables':['`+pad+`','*'],'Comment':'`+pad+`','RIGHTS':['admin']}`)
	for line := range lines {
		var logged struct{ Audit, Request string }
		if json.Unmarshal([]byte(line), &logged); logged.Audit != "change" {
			continue
		}
		if !strings.Contains(logged.Request, `"*"],"Rights":["admin"]`) || strings.Contains(logged.Request, "read") {
			t.Errorf("the log shows %s", strings.ReplaceAll(logged.Request, pad, "…"))
		}
		break
	}
	d.call("Heatsink.CreateAccessKey", `{'Comment':'`+strings.Repeat(pad, 100)+`'}`).fails(400, "ValidationException", "at most")
}

type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	select {
	case w <- string(line):
	default:
	}
	return len(line), nil
}

func TestACallThatNamesNoTableIsForRulersOnly(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		Handle(s, Operation{Target: "Heatsink.Echo", Needs: Read}, func(_ context.Context, _ Scope, in *struct{ Word string }) (any, error) {
			return in, nil
		})
	})
	d.call("Heatsink.Echo", `{'Word':'hi'}`).is(`{'Word':'hi'}`)
	d.as(&wire.AccessKey{Tables: []string{"*"}, Read: true}).call("Heatsink.Echo", `{}`).fails(400, "AccessDeniedException", "")
}

func TestTLS(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key)
	check(err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	check(err)
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	config := Config{TLSCert: filepath.Join(t.TempDir(), "cert.pem"), TLSKey: filepath.Join(t.TempDir(), "key.pem")}
	check(os.WriteFile(config.TLSCert, public, 0o600))
	check(os.WriteFile(config.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600))

	if _, err := NewServer(Config{TLSCert: config.TLSCert}, nil, prometheus.NewRegistry()); err == nil {
		t.Error("started with a certificate and no key")
	}
	d := openDoorWith(t, config, func(*Server) {})
	if response, err := d.client.Get("http://" + d.address); err == nil {
		response.Body.Close()
		t.Errorf("plain HTTP got %s", response.Status)
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(public)
	d.scheme, d.client = "https", &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	d.call("GetItem", getAnn).is(`{}`)
	d.call("UpdateItem", payAnn).is(`{'Attributes':{'gold':{'N':'1'}}}`) // over TLS it needs no signed ID
}

// H1000.
func TestANewSecretUnderAKnownIDIsNotRejected(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		f := s.backend.(*fakeCluster)
		f.awaitKey = func(id string) {
			f.with(func() { f.keys[id] = &wire.AccessKey{Id: id, Secret: "next", Tables: []string{"*"}, Read: true} })
		}
	})
	d.signer = sigv4.NewSigner("root", "next")
	d.call("GetItem", getAnn).is(`{}`)
}
