package torture

import (
	"context"
	"errors"

	"heatsink/internal/lab/history"
)

func (r *Rig) follow(ctx context.Context, table string) error {
	consumer, err := r.Consume(ctx, r.Operator, table, r.seed)
	if err == nil {
		r.consumers = append(r.consumers, consumer)
	}
	return err
}

// finishStreams disables them, and returns them once they have been read to their ends.
func (r *Rig) finishStreams(ctx context.Context) (streams []history.Stream, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for _, consumer := range r.consumers {
		stream, unread := consumer.Finish(ctx)
		if err = errors.Join(err, unread); unread == nil {
			streams = append(streams, stream)
		}
	}
	return streams, err
}
