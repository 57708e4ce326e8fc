package dynamo

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// authenticate reads the body and checks the signature over it. Nothing is kept
// of a request that doesn't even name a valid key.
func (c *call) authenticate() error {
	header := &c.http.Request.Header
	auth, err := sigv4.Parse(header.Peek("Authorization"))
	if err != nil {
		return c.discardBody(signatureFailure(err))
	}
	c.auth = auth
	key, err := c.server.backend.AccessKey(string(auth.KeyID))
	if err != nil {
		return c.discardBody(err)
	}
	if key == nil {
		return c.discardBody(errNoSuchKey)
	}
	if err := c.readBody(maxBody); err != nil {
		return c.discardBody(err)
	}
	if err := c.enterLane(); err != nil {
		return err
	}
	signedAt, err := c.server.verifier.Verify(&auth, key.Secret, header, c.body)
	if err != nil {
		return signatureFailure(err)
	}
	if err := c.checkDate(signedAt); err != nil {
		return err
	}
	c.caller = key
	return nil
}

var errDateUnknown = refusal{
	reason: wire.Refusal_UNREACHABLE,
	detail: "The request is dated more than 15 minutes from this router's clock, and the router has yet to hear the cluster's time",
}

// checkDate gives a signature the benefit of any doubt about the time.
func (c *call) checkDate(signedAt time.Time) error {
	now := c.server.backend.Clock().Read(clock.At(c.start))
	err := sigv4.CheckDate(signedAt, now.Best)
	switch {
	case err == nil || sigv4.CheckDate(signedAt, now.Other) == nil:
		return nil
	case !now.Checked:
		return errDateUnknown
	}
	return signatureFailure(err)
}

// tellDate lets an SDK that failed to authenticate set its clock and try again. No other response
// has a date. The library drops any Date that it is given to set, but keeps one that it has parsed.
func (c *call) tellDate() {
	now := c.server.backend.Clock().Read(clock.Now())
	if !now.Checked {
		return
	}
	head := "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nDate: " + now.Best.UTC().Format(http.TimeFormat) + "\r\n\r\n"
	_ = c.http.Response.Header.Read(bufio.NewReaderSize(strings.NewReader(head), len(head))) // it is well formed
}

var errNoSuchKey = rejection(kindUnrecognizedClient, "The security token included in the request is invalid: there is no such access key, or it was revoked")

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

// authorize comes before a table is looked up, so that a key can't learn which others exist.
func authorize(key *wire.AccessKey, right Right, table string) error {
	var has bool
	var verb string
	switch right {
	case Anyone:
		return nil
	case Cluster:
		if key.RulesCluster() {
			return nil
		}
		return rejection(kindAccessDenied, fmt.Sprintf(`Access key %s is not authorized to manage the cluster: that takes admin rights on "*"`, key.Id))
	case Admin:
		has, verb = key.Admin, "administer"
	case Write:
		has, verb = key.Write, "write"
	case Read:
		has, verb = key.Read, "read"
	case Describe:
		has, verb = key.Read || key.Write || key.Admin, "describe"
	}
	if has && key.Covers(table) {
		return nil
	}
	return rejection(kindAccessDenied, fmt.Sprintf("Access key %s is not authorized to %s the table %s", key.Id, verb, table))
}
