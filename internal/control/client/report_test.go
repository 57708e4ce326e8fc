package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// lateControl fails its first three reports, and notes the unanswered requests of each.
type lateControl struct {
	wire.ControlClient
	unanswered []float64
}

func (c *lateControl) ReportMember(_ context.Context, r *wire.MemberReport, _ ...grpc.CallOption) (*wire.MemberReportAck, error) {
	if c.unanswered = append(c.unanswered, traffic.OutcomesOf(r.Unanswered.GetOutcomes()).Requests()); len(c.unanswered) <= 3 {
		return nil, errors.New("down")
	}
	return new(wire.MemberReportAck), nil
}

func TestCountsAreKeptUntilControlAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		control := new(lateControl)
		Reporter{
			Ready: func() error { return nil }, Level: KeepLevel(nil),
			Traffic: func() *wire.Traffic { return &wire.Traffic{Outcomes: []float64{10}} },
		}.Run(ctx, control)
		if want := []float64{0, 10, 20, 30, 0}; !slices.Equal(control.unanswered[:5], want) {
			t.Errorf("the reports carried %v, want %v", control.unanswered, want)
		}
	})
}
