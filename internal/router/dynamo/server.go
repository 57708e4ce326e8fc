// Package dynamo is the front door: DynamoDB's JSON protocol over HTTP.
//
// A request is read (call.go), its signature checked (access.go), its body
// compiled (package request) and handed to a Backend, and the reply turned into
// one of five outcomes (outcome.go). Each connection has one goroutine, which does
// all of that and then waits; only large bodies ever queue here (lanes.go).
//
// The order of the work is what makes a refusal cheap. After the signature, a call
// for one item finds only its table and key, and asks whether to shed it. Only a
// request that survives has its item and expressions decoded.
package dynamo

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/fdtable"
)

const (
	// itemTimeout leaves a starved router a second of slack under the five within which every
	// request for items is answered.
	itemTimeout = 4 * time.Second
	// transferTimeout is how long a client may take to send a request, or to take
	// its response. A slow one holds only its own goroutine and buffers meanwhile.
	transferTimeout = 30 * time.Second
	// idleTimeout outlasts the SDKs' own, so that they don't reuse a connection as we close it.
	idleTimeout = 5 * time.Minute
	// drainTimeout lets every request for items finish before the server stops.
	drainTimeout = itemTimeout + time.Second
	// maxConnections bounds goroutines and buffers, at about 25 KiB a connection.
	maxConnections = 1 << 16
	// maxHeaderBytes has room for a session token, which SDKs may send though we don't need it.
	maxHeaderBytes = 8 << 10
)

// The prefixes of X-Amz-Target.
const (
	dynamoDB = "DynamoDB_20120810."
	heatsink = "Heatsink."
)

// Config holds the flags of the client port.
type Config struct {
	TLSCert string `name:"tls-cert" help:"Serve clients over TLS, with this PEM certificate chain." placeholder:"FILE"`
	TLSKey  string `name:"tls-key" help:"The PEM private key of --tls-cert." placeholder:"FILE"`

	ClientConnections int `help:"The most connections from one IP address (default: no limit, since a load balancer has only one)." placeholder:"N"`
}

func (c Config) load() (*tls.Config, error) {
	if c.TLSCert == "" || c.TLSKey == "" {
		return nil, errors.New("--tls-cert and --tls-key must be given together")
	}
	certificate, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

// A Server answers clients. Handle and Mount may add to it until Serve is called.
type Server struct {
	backend   Backend
	tls       *tls.Config // nil for plain HTTP
	perClient int         // connections
	verifier  sigv4.Verifier
	bodies    bodyBudget
	lanes     lanes
	metrics   metrics
	routes    map[string]*route            // by X-Amz-Target
	unrouted  *route                       // for every other target
	views     map[string]func(*call) error // the operations that change nothing
	pages     fasthttp.RequestHandler
}

// A route is one kind of call.
type route struct {
	answer func(*call) error
	meter  *meter
}

// NewServer returns a server with DynamoDB's calls and the operator's.
func NewServer(config Config, backend Backend, registry prometheus.Registerer) (*Server, error) {
	s := &Server{
		backend: backend, perClient: config.ClientConnections, lanes: newLanes(runtime.GOMAXPROCS(0)), metrics: newMetrics(registry),
		routes: map[string]*route{}, views: map[string]func(*call) error{},
	}
	if config.TLSCert != "" || config.TLSKey != "" {
		var err error
		if s.tls, err = config.load(); err != nil {
			return nil, err
		}
	}
	s.unrouted = &route{unknownCall, s.metrics.meter("other")}
	for name, answer := range map[string]func(*call) error{
		"GetItem":        (*call).getItem,
		"PutItem":        func(c *call) error { return c.writeItem(wire.Write_PUT) },
		"UpdateItem":     func(c *call) error { return c.writeItem(wire.Write_UPDATE) },
		"DeleteItem":     func(c *call) error { return c.writeItem(wire.Write_DELETE) },
		"Query":          func(c *call) error { return c.readPage(wire.Request_QUERY) },
		"Scan":           func(c *call) error { return c.readPage(wire.Request_SCAN) },
		"BatchGetItem":   (*call).batchGet,
		"BatchWriteItem": (*call).batchWrite,
	} {
		s.route(dynamoDB+name, func(c *call) error { return c.forItems(answer) })
	}
	tableCalls{backend}.addTo(s)
	backupCalls{backend}.addTo(s)
	operatorCalls{backend}.addTo(s)
	return s, nil
}

func (s *Server) route(target string, answer func(*call) error) {
	_, name, _ := strings.Cut(target, ".")
	s.routes[target] = &route{answer, s.metrics.meter(name)}
}

// Mount gives the handler every request that isn't a POST to "/", which is where all
// calls go. Those requests aren't signed: the handler must do its own authentication.
func (s *Server) Mount(handler http.Handler) { s.pages = fasthttpadaptor.NewFastHTTPHandler(handler) }

// Serve answers clients until the context ends, and returns once their requests have been answered.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	fdtable.Reserve(maxConnections)
	if s.tls != nil {
		listener = tls.NewListener(listener, s.tls)
	}
	server := &fasthttp.Server{
		Handler:                      s.serveHTTP,
		ErrorHandler:                 rejectHTTP,
		Logger:                       debugLog{},
		Concurrency:                  maxConnections,
		MaxConnsPerIP:                s.perClient,
		ReadBufferSize:               maxHeaderBytes,
		ReadTimeout:                  transferTimeout,
		WriteTimeout:                 transferTimeout,
		IdleTimeout:                  idleTimeout,
		StreamRequestBody:            true, // or else a mere Content-Length would allocate that much
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		NoDefaultDate:                true, // it would be this machine's, and SDKs sign by it: see tellDate
		SecureErrorLogMessage:        true,
		CloseOnShutdown:              true,
	}
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(listener) }()
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	if err := server.ShutdownWithContext(drain); err != nil {
		slog.Warn("stopped with client connections still open", "error", err)
	}
	listener.Close() // the server may not have got to it yet
	<-stopped
	return nil
}

// debugLog takes the library's complaints about clients, with which any of them could fill the log.
type debugLog struct{}

func (debugLog) Printf(format string, args ...any) { slog.Debug(fmt.Sprintf(format, args...)) }

func (s *Server) serveHTTP(http *fasthttp.RequestCtx) {
	c := s.newCall(http)
	defer c.release()
	if !http.IsPost() || string(http.RequestURI()) != "/" {
		if err := c.guarded((*call).servePage); err != nil {
			c.respond(err)
		}
		return
	}
	route := s.routes[string(http.Request.Header.Peek("X-Amz-Target"))]
	if route == nil {
		route = s.unrouted
	}
	outcome := c.respond(c.guarded(route.serve))
	route.meter.record(outcome, c.start)
}

// guarded turns a panic into one failed request. It may have come after a write was sent.
func (c *call) guarded(serve func(*call) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request caused a panic", "cause", cause, "stack", string(debug.Stack()))
			err = errUnknown("The router failed while handling the request")
		}
	}()
	return serve(c)
}

func (r *route) serve(c *call) error {
	if err := c.authenticate(); err != nil {
		c.tellDate()
		return err
	}
	return r.answer(c)
}

func (c *call) servePage() error {
	if c.server.pages == nil {
		return &failure{status: http.StatusNotFound, kind: kindUnknownOperation, message: "This is a Heatsink router. It takes DynamoDB's calls, as a POST to /"}
	}
	if err := c.readBody(smallBody); err != nil {
		return err
	}
	c.http.Request.SetBody(c.body)
	c.server.pages(c.http)
	return nil
}

func unknownCall(c *call) error {
	message := "The X-Amz-Target header must name a call"
	if target := c.http.Request.Header.Peek("X-Amz-Target"); len(target) > 0 {
		message = request.Unsupported("the call " + strings.TrimPrefix(string(target), dynamoDB)).Error()
	}
	return rejection(kindUnknownOperation, message)
}

// rejectHTTP answers what isn't even HTTP.
func rejectHTTP(ctx *fasthttp.RequestCtx, err error) {
	c := call{http: ctx}
	c.respond(errUnreadable(err))
}
