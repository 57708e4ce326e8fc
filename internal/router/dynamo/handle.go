package dynamo

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/router/audit"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
)

// controlTimeout is how long a call other than for items may take. It covers an
// election among the control processes, and stays under the SDKs' own timeouts.
const controlTimeout = 15 * time.Second

// An Operation is a call that isn't for items.
type Operation struct {
	Target  string // X-Amz-Target, such as "Heatsink.DescribePartitions"
	Needs   Right
	Changes bool // if so, a call that gets no answer from the cluster is unknown, not refused
}

// A Scope is who makes a call, and on which table, if its input names one.
type Scope struct {
	Caller *wire.AccessKey
	Table  string
	Origin *wire.Origin // of a change
}

// Handle adds a call whose input and output are what encoding/json makes of them.
// The input names its table, if it has one, by embedding request.OnTable. By the
// time that answer runs, the caller has the right that the operation needs.
// It may fail with an item.Invalid, or with a gRPC status as control does.
func Handle[In any](s *Server, op Operation, answer func(context.Context, Scope, *In) (any, error)) {
	run := func(c *call) (err error) {
		in, scope := new(In), Scope{Caller: c.caller}
		if err := request.Decode(c.body, in); err != nil {
			return err
		}
		c.leaveLane()
		leave, err := s.awaitTurn(c.caller, op.Target, c.body)
		if err != nil {
			return err
		}
		defer leave()
		needs := op.Needs
		if named, ok := any(in).(interface{ Table() (string, error) }); ok {
			if scope.Table, err = named.Table(); err != nil {
				return err
			}
		} else if needs != Anyone {
			needs = Cluster
		}
		if err := Authorize(c.caller, needs, scope.Table); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), controlTimeout)
		defer cancel()
		var change audit.Change
		if op.Changes {
			if change, err = s.auditor.describe(c, op, scope, in); err != nil {
				return err
			}
			if scope.Origin, err = originOf(c, op.Target); err != nil {
				return err
			}
			ctx = client.WithOrigin(ctx, scope.Origin)
			change.Announce()
		}

		out, err := answer(ctx, scope, in)
		if status.Code(err) == codes.Aborted {
			time.Sleep(dateStep) // so that one retry is enough for an honest client
			return &refusal{reason: wire.Refusal_BUSY, detail: sentence(status.Convert(err).Message())}
		}
		err = explain(err)
		unanswered, unknown := err.(*refusal)
		if op.Changes && (err == nil || unknown) {
			change.Unknown = unknown
			change.Log()
		}
		if op.Changes && unknown {
			return errUnknown(unanswered.Error() + ". The change may or may not have been made")
		}
		if err == nil {
			c.out, err = json.Marshal(out)
		}
		return err
	}
	s.route(op.Target, route{answer: run, needs: op.Needs, changes: op.Changes})
	if !op.Changes {
		s.views[op.Target] = run
	}
}

// View makes a call that changes nothing, for a caller who was authenticated in some other
// way than by a signature. Rights are checked, and the answer is, as for a signed call.
func (s *Server) View(caller *wire.AccessKey, from, target string, body []byte) (status int, answer []byte) {
	c := &call{server: s, http: new(httpd.Exchange), caller: caller, body: body, mayWait: true}
	if view := s.views[target]; view != nil {
		err := c.guarded(view)
		if f, rejected := err.(*failure); rejected {
			s.auditor.log(f, func() audit.Failure { return audit.Failure{By: caller.Id, From: from, Why: f.message} })
		}
		c.respond(err)
	} else {
		c.respond(unknownCall(c))
	}
	return c.http.Status, c.http.Out
}

// Reject returns an operation's error, if that has a type that no gRPC status stands for.
func Reject(kind, message string) error { return rejection(kind, sentence(message)) }
