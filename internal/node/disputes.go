package node

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// CompareReplicas takes an operator's order for a comparison, and says how far that has got.
func (n operatorService) CompareReplicas(ctx context.Context, order *wire.ComparisonOrder) (*wire.ComparisonProgress, error) {
	if !n.level.Allows(level.Comparisons) {
		return nil, status.Errorf(codes.FailedPrecondition, `this needs cluster level %d: finish the upgrade, with "heatsink upgrade --finish"`, level.Comparisons)
	}
	progress := new(wire.ComparisonProgress)
	for _, w := range n.workers {
		if _, err := ask(ctx, w, func(now time.Duration) any { w.shard.CompareReplicas(now, order, progress); return nil }); err != nil {
			return nil, err
		}
	}
	return progress, nil
}

// ListDisputes shows an operator the copies of disputed items.
func (n operatorService) ListDisputes(ctx context.Context, r *wire.DisputedRange) (*wire.DisputePage, error) {
	w := n.workerOf(r.Table)
	return ask(ctx, w, func(time.Duration) *wire.DisputePage { return w.shard.ListDisputes(r) })
}

// ChooseCopies ends disputes, on an operator's word.
func (n operatorService) ChooseCopies(ctx context.Context, all *wire.Choices) (*wire.Choices, error) {
	left := new(wire.Choices)
	for _, w := range n.workers {
		more, err := ask(ctx, w, func(now time.Duration) []*wire.Choice { return w.shard.ChooseCopies(now, all.Choices) })
		if err != nil {
			return nil, err
		}
		left.Choices = append(left.Choices, more...)
	}
	return left, nil
}
