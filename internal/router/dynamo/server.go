// Package dynamo is the front door: DynamoDB's JSON protocol over HTTP.
//
// Package httpd reads a request. Here its signature is checked (access.go), its body compiled
// (package request) and handed to a Backend, and the reply turned into one of five outcomes (outcome.go).
//
// A small call for one item does all that without waiting for anything, so it runs on an event
// loop, and its second half where its reply arrives. Any other is given a goroutine (call.go), and
// if it is costly it takes turns with its like (lanes.go). One that isn't for items waits for its access key's turn (callers.go).
//
// The order of the work is what makes a refusal cheap. After the signature, a call
// for one item finds only its table and key, and asks whether to shed it. Only a
// request that survives has its item and expressions decoded, or allocates anything.
package dynamo

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/reload"
)

// maxBody is DynamoDB's limit on a request.
const maxBody = 16 << 20

var limits = httpd.Limits{
	Connections:  1 << 16,
	Strangers:    1 << 12, // each can hold about 100 KiB
	FirstRequest: 500 * time.Millisecond,
	Body:         maxBody,
	Bodies:       512 << 20,
	Transfer:     30 * time.Second,
	Idle:         5 * time.Minute, // outlasts the SDKs' own, so that they don't reuse a connection as we close it
	Drain:        itemTimeout + time.Second,
}

// The prefixes of X-Amz-Target.
const (
	dynamoDB = "DynamoDB_20120810."
	heatsink = "Heatsink."
)

// Config holds the flags of the client port.
type Config struct {
	// TLS keeps clients' requests from being read or captured, and so lets writes without a signed ID be served. That gain was not
	// measured. It is off by default because it needs a certificate that clients trust. Turn it on unless the path from clients is
	// private. See journal/bugs/d14-a-write-without-a-signed-id.md, and journal/bugs/s8-handshakes-and-forged-bodies.md for its cost: a
	// router on four cores made about 650 handshakes a second.
	TLSCert string `name:"tls-cert" help:"Serve clients over TLS, with this PEM certificate chain. It is read again when it changes." placeholder:"FILE"`
	TLSKey  string `name:"tls-key" help:"The PEM private key of --tls-cert." placeholder:"FILE"`

	// PrivateNetwork lets plain boto3 and the AWS CLI write without TLS; any gain in speed over TLS was not measured. It is off by
	// default because whoever captures such a write can apply it again, for 15 minutes. Turn it on only if nobody can capture requests
	// anywhere between clients and this router. See journal/bugs/d14-a-write-without-a-signed-id.md.
	PrivateNetwork bool `help:"Nobody can capture requests on their way to this router, so serve writes that have no signed request ID, such as boto3's, without TLS."`

	// AcceptWritesWithoutID lets old SDKs and hand-made clients write. It is off by default because nothing tells their retry from a second
	// write, so it applies twice. Turn it on if their writes are safe to repeat. See journal/bugs/k15-retry-without-id-applies-twice.md.
	AcceptWritesWithoutID bool `name:"accept-writes-without-id" help:"Serve writes that have no request ID at all, such as older SDKs'. Their retries can apply twice."`

	// ClientConnections keeps one client with a key from evicting others' idle connections. That gain was not measured. It is off by
	// default because behind a load balancer all clients have one address, and would share the limit. Turn it on where routers see
	// clients' own addresses. See journal/client-limits.md.
	ClientConnections int `help:"The most connections from one IP address (default: no limit, since a load balancer has only one)." placeholder:"N"`

	// Cores bound the costly requests and new connections that are worked on at once. The default is GOMAXPROCS.
	Cores int `kong:"-"`
	// Loops serve the connections that have proved themselves. With none, each has a goroutine.
	Loops *evloop.Loops `kong:"-"`
}

func (c Config) load() (*reload.Value[tls.Certificate], error) {
	if c.TLSCert == "" || c.TLSKey == "" {
		return nil, errors.New("--tls-cert and --tls-key must be given together")
	}
	certificate, err := reload.Open(func(texts []string) (*tls.Certificate, error) {
		certificate, err := tls.X509KeyPair([]byte(texts[0]), []byte(texts[1]))
		return &certificate, err
	}, c.TLSCert, c.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return certificate, nil
}

// A Server answers clients. Handle and Mount may add to it until Serve is called.
type Server struct {
	backend  Backend
	http     httpd.Server
	verifier sigv4.Verifier
	lanes    *lanes
	pacer    *pacer
	ration   *ration
	callers  callers
	bodies   bodies
	doubted  bodies // whose signatures may be of a secret that is yet to be heard of
	room     *room
	waste    waste
	metrics  metrics
	auditor  auditor
	stamper  stamper
	routes   map[string]*route            // by X-Amz-Target
	unrouted *route                       // for every other target
	views    map[string]func(*call) error // the operations that change nothing
	pages    http.Handler

	unfinished  unfinishedPages
	sharedPages sharedPages
	lags        streamLags
	slowClocks  slowClocks

	certificate *reload.Value[tls.Certificate] // nil without TLS
	private     bool                           // nobody can capture a request on its way here
	needsID     bool                           // of every write
}

// A route is one kind of call.
type route struct {
	answer  func(*call) error
	needs   Right
	changes bool // it is no call for items, and may have an effect
	quick   bool // it can begin on an event loop
	meter   *meter
}

// NewServer returns a server with DynamoDB's calls for items. Packages admin and inspect add the others.
func NewServer(config Config, backend Backend, registry prometheus.Registerer) (*Server, error) {
	cores := cmp.Or(config.Cores, runtime.GOMAXPROCS(0))
	s := &Server{
		backend: backend, lanes: newLanes(cores), pacer: newPacer(), ration: newRation(cores), room: newRoom(roomBytes), metrics: newMetrics(registry),
		callers: callers{byID: map[string]*caller{}}, bodies: bodies{byKey: map[string]int64{}}, doubted: bodies{byKey: map[string]int64{}},
		routes: map[string]*route{}, views: map[string]func(*call) error{},
		auditor: newAuditor(), private: config.PrivateNetwork || config.TLSCert != "", needsID: !config.AcceptWritesWithoutID,
	}
	s.http = httpd.Server{Handler: s.handle, Screen: s.screen, Limits: limits, Loops: config.Loops}
	s.http.Limits.Turns = cores / 4
	s.http.Limits.ConnectionsPerClient = config.ClientConnections
	if config.TLSCert != "" || config.TLSKey != "" {
		var err error
		if s.certificate, err = config.load(); err != nil {
			return nil, err
		}
		current := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.certificate.Current(), nil }
		s.http.TLS = &tls.Config{GetCertificate: current, MinVersion: tls.VersionTLS12}
	}
	s.unrouted = &route{answer: unknownCall, needs: Anyone, meter: s.metrics.meter("other")}
	writing := func(kind wire.Write_Kind) func(*call) error { return func(c *call) error { return c.writeItem(kind) } }
	paging := func(kind wire.Request_Kind) func(*call) error { return func(c *call) error { return c.readPage(kind) } }
	for name, r := range map[string]route{
		"GetItem":        {answer: (*call).getItem, needs: Read, quick: true},
		"PutItem":        {answer: writing(wire.Write_PUT), needs: Write, quick: true},
		"UpdateItem":     {answer: writing(wire.Write_UPDATE), needs: Write, quick: true},
		"DeleteItem":     {answer: writing(wire.Write_DELETE), needs: Write, quick: true},
		"Query":          {answer: paging(wire.Request_QUERY), needs: Read, quick: true},
		"Scan":           {answer: paging(wire.Request_SCAN), needs: Read},
		"BatchGetItem":   {answer: (*call).batchGet, needs: Read, quick: true},
		"BatchWriteItem": {answer: (*call).batchWrite, needs: Write, quick: true},

		"TransactGetItems":   {answer: transacting(Read), needs: Read, quick: true},
		"TransactWriteItems": {answer: transacting(Write), needs: Write, quick: true},
	} {
		answer := r.answer
		r.answer = func(c *call) error { return c.forItems(answer) }
		s.route(dynamoDB+name, r)
	}
	s.route(Streams+"GetRecords", route{answer: s.getRecords, needs: Read})
	return s, nil
}

func (s *Server) route(target string, r route) {
	_, name, _ := strings.Cut(target, ".")
	r.meter = s.metrics.meter(name)
	s.routes[target] = &r
}

// Mount gives the handler every request that isn't a POST to "/", which is where all
// calls go. Those requests aren't signed: the handler must do its own authentication.
func (s *Server) Mount(handler http.Handler) { s.pages = handler }

// Serve answers clients until the context ends, and returns once their requests have been answered.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	if s.certificate != nil {
		go s.certificate.Follow(ctx)
	}
	return s.http.Serve(ctx, listener)
}

// Disperse is that of httpd.Server.
func (s *Server) Disperse() { s.http.Disperse() }

// handle is an httpd.Handler.
func (s *Server) handle(x *httpd.Exchange) (answered bool) {
	c := s.newCall(x)
	if x.Page == nil {
		c.route = cmp.Or(s.routes[string(x.Header.Get("x-amz-target"))], s.unrouted)
	}
	return c.run((*call).begin)
}

// begin is a call's first step. If it finds that it must wait, it is taken again on a goroutine.
func (c *call) begin() error {
	switch {
	case c.http.Err != nil:
		return errUnreadable(c.http.Err)
	case !c.mayWait && (c.route == nil || !c.route.quick || len(c.body) > quickBytes):
		return errMustWait
	case c.route == nil:
		return c.servePage()
	}
	if err := c.authenticate(); err != nil {
		return err
	}
	c.space.key = c.caller.Id
	if err := mayEver(c.caller, c.route.needs); err != nil {
		return err
	}
	if err := c.chargeBody(); err != nil {
		return err
	}
	if err := item.CheckUnicode(c.body); err != nil {
		return err
	}
	return c.route.answer(c)
}

func (c *call) servePage() error {
	if c.server.pages == nil {
		return &failure{status: http.StatusNotFound, kind: kindUnknownOperation, message: "This is a Heatsink router. It takes DynamoDB's calls, as a POST to /"}
	}
	if cap(c.body) > quickBytes { // nobody has been authenticated
		return errTooLarge
	}
	c.http.ServePage(c.server.pages)
	return nil
}

func unknownCall(c *call) error {
	message := "The X-Amz-Target header must name a call"
	if target := c.http.Header.Get("x-amz-target"); len(target) > 0 {
		message = request.Unsupported("the call " + strings.TrimPrefix(string(target), dynamoDB)).Error()
	}
	return rejection(kindUnknownOperation, message)
}
