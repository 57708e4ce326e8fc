package dynamo

import (
	"cmp"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// authenticate checks the request's signature, once.
func (c *call) authenticate() (err error) {
	if c.caller != nil {
		return nil
	}
	if c.caller, err = (signatureCheck{c}).findSigner(); err == nil {
		c.http.Trust(xxhash.Sum64String(c.caller.Id))
	}
	return err
}

// A signatureCheck finds out which key has signed a call.
type signatureCheck struct{ *call }

func (c signatureCheck) findSigner() (key *wire.AccessKey, err error) {
	if c.auth, err = sigv4.Parse(c.http.Header.Get("authorization")); err != nil {
		return nil, signatureFailure(err)
	}
	if key = c.server.backend.KnownKey(c.auth.KeyID); key == nil {
		if !c.mayWait {
			return nil, errMustWait
		}
		if key, err = c.server.awaitKey(c.auth.KeyID); err != nil {
			return nil, err
		}
	}
	signedAt, err := c.verify(key)
	if err == errWrongSecret {
		if key, err = c.awaitSuccessor(key); err == nil {
			signedAt, err = c.verify(key)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := c.checkDate(signedAt); err != nil {
		return nil, err
	}
	c.signedMs = signedAt.UnixMilli()
	return key, nil
}

func (c signatureCheck) verify(key *wire.AccessKey) (signedAt time.Time, _ error) {
	// A body that waits here can't be evicted, so it is weighed by the memory that it holds.
	if err := c.enterLane(unverifiedFlow(c.http), cap(c.body)); err != nil {
		return signedAt, err
	}
	signedAt, err := c.server.verifier.Verify(&c.auth, key.Secret, &c.http.Header, c.body)
	if errors.Is(err, sigv4.ErrMismatch) {
		return signedAt, errWrongSecret
	} else if err != nil {
		return signedAt, signatureFailure(err)
	}
	return signedAt, nil
}

// doubtedShare of the memory for bodies may wait in awaitSuccessor. Anybody who knows a key's ID can fill that.
const doubtedShare = 8

// awaitSuccessor returns the key that has just taken over this one's ID. If there is none, the signature is wrong.
func (c signatureCheck) awaitSuccessor(key *wire.AccessKey) (*wire.AccessKey, error) {
	if !c.mayWait {
		return nil, errMustWait
	}
	c.leaveLane()
	if s, bytes := c.server, int64(c.http.BodyMemory()); bytes > 0 {
		if !s.doubted.take(key.Id, bytes, s.http.Limits.Bodies/doubtedShare) {
			return nil, errBodiesDoubted
		}
		defer s.doubted.release(key.Id, bytes)
	}
	switch latest, err := c.server.backend.LatestKey(key); {
	case latest == nil:
		return nil, cmp.Or(err, error(errNoSuchKey))
	case latest.Secret == key.Secret:
		return nil, errWrongSecret
	default:
		return latest, nil
	}
}

var errBodiesDoubted = &refusal{reason: wire.Refusal_BUSY, detail: "The signature doesn't match the secret that this router knows, and too many large requests wait to hear whether that is new"}

// awaitKey waits for a key that may have been made a moment ago.
func (s *Server) awaitKey(id []byte) (*wire.AccessKey, error) {
	key, err := s.backend.AccessKey(string(id))
	if key == nil {
		return nil, cmp.Or(err, error(errNoSuchKey))
	}
	return key, nil
}

// screen settles whether a large request's key exists before its body is read. Anyone
// can name a key, and would otherwise cost the router the reading of that body, and its memory for the whole wait.
func (s *Server) screen(header *httpd.Header) (sender uint64, _ error) {
	auth, err := sigv4.Parse(header.Get("authorization"))
	if err != nil { // an unsigned one may be for a page, and waits for nothing
		return 0, nil
	}
	if s.backend.KnownKey(auth.KeyID) == nil {
		if _, err := s.awaitKey(auth.KeyID); err != nil {
			return 0, screenedOut{err}
		}
	}
	return xxhash.Sum64(auth.KeyID), nil
}

type screenedOut struct{ error }

var errDateUnknown = &refusal{
	reason: wire.Refusal_UNREACHABLE,
	detail: "The request is dated more than 15 minutes from this router's clock, and the router has yet to hear the cluster's time",
}

// checkDate gives a signature the benefit of any doubt about the time.
func (c *call) checkDate(signedAt time.Time) error {
	now := c.server.backend.Clock().Read(clock.At(c.start))
	err := sigv4.CheckDate(signedAt, now.Best)
	c.slowClock = now.Best.Sub(signedAt) > heat.SlowClock
	switch {
	case err == nil || sigv4.CheckDate(signedAt, now.Other) == nil:
		return nil
	case !now.Checked:
		return errDateUnknown
	}
	rejected := obstacle(kindInvalidSignature, sentence(err.Error())) // an earlier attempt may have been in time
	if errors.Is(err, sigv4.ErrPremature) && c.route != nil && (c.route.needs == Write || c.route.changes) {
		// Once its date has come, a copy is like any request from a right clock. The error stays DynamoDB's, since SDKs set their clocks by that.
		rejected.unknown = true
		rejected.message += ". Its outcome is unknown: a copy of this request can still take effect when that date comes"
	}
	return rejected
}

var errWrongSecret = signatureFailure(sigv4.ErrMismatch)

var errNoSuchKey = obstacle(kindUnrecognizedClient, "The security token included in the request is invalid: there is no such access key, or it was revoked")

func signatureFailure(err error) error {
	switch {
	case errors.Is(err, sigv4.ErrUnsigned):
		return rejection(kindMissingToken, "Request is missing Authentication Token")
	case errors.Is(err, sigv4.ErrMalformed), errors.Is(err, sigv4.ErrDate), errors.Is(err, sigv4.ErrCoverage):
		return rejection(kindIncompleteSignature, sentence(err.Error()))
	}
	return rejection(kindInvalidSignature, sentence(err.Error()))
}

// A Right is what an access key needs in order to make a call.
type Right int

// The rights. All but Anyone and Cluster hold only for tables that the key's patterns match.
const (
	Cluster  Right = iota // admin, with the pattern "*"
	Admin                 // to make, change and take apart tables
	Write                 // items
	Read                  // items
	Describe              // any of the three above
	Anyone                // any valid key
)

// mayEver comes before a body is decoded. It fails if the key has the right on no table at all.
func mayEver(key *wire.AccessKey, right Right) error {
	switch has, verb := holds(key, right); {
	case has:
		return nil
	case right == Cluster:
		return denial(key, `manage the cluster: that takes admin rights on "*"`)
	default:
		return denial(key, verb+" any table")
	}
}

// Authorize comes before a table is looked up, so that a key can't learn which others exist.
func Authorize(key *wire.AccessKey, right Right, table string) error {
	if err := mayEver(key, right); err != nil || right == Anyone || right == Cluster || key.Covers(table) {
		return err
	}
	_, verb := holds(key, right)
	return denial(key, verb+" the table "+table)
}

func holds(key *wire.AccessKey, right Right) (has bool, verb string) {
	switch right {
	case Cluster:
		return key.RulesCluster(), ""
	case Admin:
		return key.Admin, "administer"
	case Write:
		return key.Write, "write"
	case Read:
		return key.Read, "read"
	case Describe:
		return key.Read || key.Write || key.Admin, "describe"
	}
	return right == Anyone, ""
}

func denial(key *wire.AccessKey, deed string) error {
	return obstacle(kindAccessDenied, "Access key "+key.Id+" is not authorized to "+deed)
}
