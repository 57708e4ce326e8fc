package client

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/link"
)

// ErrWrongSecrets means that a control process was reached, and that one side didn't accept the other's certificate.
var ErrWrongSecrets = errors.New("wrong secrets")

// noteHandshake takes the end of a try. gRPC keeps only the text of a failed handshake.
func (f *failover) noteHandshake(i int, err error) {
	text := status.Convert(err).Message()
	_, cause, found := strings.Cut(text, "authentication handshake failed: ")
	if !found {
		_, cause, found = strings.Cut(text, "remote error: ")
	}
	if !found || !strings.Contains(cause, "certificate") {
		f.mismatches[i].Store(nil)
		return
	}
	mismatch := fmt.Errorf("%w: the control process at %s is up, but it and this process don't accept each other's certificates (%s). Check --secrets and --control on both",
		ErrWrongSecrets, f.addresses[i], strings.TrimSuffix(cause, `"`))
	if f.mismatches[i].Swap(&mismatch) == nil {
		f.complaints.Do(func() { slog.Error(mismatch.Error()) })
	}
}

// Explain puts another version, or an ErrWrongSecrets, ahead of a reason for waiting, if that is what the latest tries met with.
func (f *failover) Explain(waiting error) error {
	if other := link.OtherVersion(); other != nil && waiting != nil {
		return fmt.Errorf("%w. Meanwhile: %w", other, waiting)
	}
	for i := range f.mismatches {
		if mismatch := f.mismatches[i].Load(); mismatch != nil && waiting != nil {
			return fmt.Errorf("%w. Meanwhile: %w", *mismatch, waiting)
		}
	}
	return waiting
}
