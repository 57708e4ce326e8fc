//go:build linux

package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/sys/wait"
)

// The copy lacks the table. In between, control crashes while indexes are being added, deleted, split and merged.
func TestGlobalIndexesStayRightWhenTheCatalogGoesBack(t *testing.T) {
	t.Parallel()
	c := startOldCatalog(t, 4)
	c.takeCopy()
	leagues, err := c.Leagues(t.Context())
	Check(t, err)
	c.goBack()
	c.Under(t.Context(), Players(), func(ctx context.Context) (err error) {
		for range Size(1, 3) {
			wait.For(ctx, 5*time.Second)
			c.Machines.Down(c.control)
			err = errors.Join(err, c.Machines.Up(c.control))
		}
		wait.For(ctx, 5*time.Second)
		return err
	}, leagues)
	c.goBack()
	Verdict(t, c.Rig)
}
