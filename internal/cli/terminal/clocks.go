package terminal

import (
	"context"
	"fmt"
	"time"

	"heatsink/internal/cli/client"
)

// TrustClocks lets time to live catch up with the clocks.
type TrustClocks struct {
	Access `embed:""`
	Yes    bool `help:"Confirm that this machine's date is right."`
}

// Help is shown by --help.
func (*TrustClocks) Help() string {
	return "After every machine has rebooted or slept, a long outage looks just like clocks that are ahead, so items expire late by as much. " +
		"This says that the date is right. Items whose time is before it are then deleted for good. " +
		"If status says that writes have been dated by another time, they go by the nodes' clocks from then on, and no time since the two parted can be restored."
}

// Run runs the command.
func (c *TrustClocks) Run(ctx context.Context) error {
	now := time.Now()
	date := now.UTC().Format(time.DateTime) + " UTC"
	if !c.Yes {
		return fmt.Errorf("this deletes every item whose time to live ends before %s. If it really is that late, add --yes", date)
	}
	if err := c.call(ctx, client.Operator+"TrustClocks", object{"Date": now.Unix()}, nil); err != nil {
		return fmt.Errorf("the clocks are not trusted: %w", err)
	}
	return c.say(object{}, "Time to live goes on from %s.", date)
}
