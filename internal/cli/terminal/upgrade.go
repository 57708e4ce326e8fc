package terminal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/router/inspect"
)

// Upgrade shows who runs what, and finishes an upgrade.
type Upgrade struct {
	Finish bool `help:"Raise the cluster's level to the newest, if every process supports it. The earlier release can't be started again afterwards." env:"-"`
	Access `embed:""`
}

// Help is shown by --help.
func (*Upgrade) Help() string {
	return `A new release writes nothing that the one before it can't read until the cluster's level is raised. So restart the processes on the new release, a zone at a time, and go back if you need to. Then give --finish, which turns its new features on.`
}

// Run runs the command.
func (c *Upgrade) Run(ctx context.Context) (err error) {
	var u inspect.Upgrade
	if err := c.call(ctx, inspect.DescribeUpgrade, object{}, &u); err != nil {
		return err
	}
	if c.Finish {
		if u, err = c.finish(ctx, u.NewestLevel); err != nil {
			return err
		}
	}
	return c.show(u, func(p *page) { showUpgrade(p, u) })
}

// finish returns once every process that is up has the level, and so has closed its folder to the earlier release.
func (c *Upgrade) finish(ctx context.Context, level uint32) (u inspect.Upgrade, err error) {
	const pollEvery, patience = 200 * time.Millisecond, 15 * time.Second
	if err := c.call(ctx, inspect.FinishUpgrade, object{"Level": level}, &u); err != nil {
		return u, err
	}
	for deadline := time.Now().Add(patience); ; {
		behind := slices.IndexFunc(u.Members, func(m inspect.UpgradeMember) bool { return m.Up && m.Level < level })
		if behind < 0 {
			return u, nil
		}
		if time.Now().After(deadline) {
			err = fmt.Errorf("%s has yet to record it; see its log", u.Members[behind].Address)
		} else {
			err = errors.Join(sleep(ctx, pollEvery), c.call(ctx, inspect.DescribeUpgrade, object{}, &u))
		}
		if err != nil {
			return u, fmt.Errorf("the cluster is now at level %d, but: %w", level, err)
		}
	}
}

func showUpgrade(p *page, u inspect.Upgrade) {
	obstacles := 0
	p.line("PROCESS\tROLE\tZONE\tSTATE\tVERSION\tLEVEL\tSUPPORTS\tIN THE WAY")
	for _, m := range u.Members {
		if m.Obstacle != "" {
			obstacles++
		}
		if m.Up {
			p.row(m.Address, m.Role, m.Zone, "up", m.Version, m.Level, m.NewestLevel, m.Obstacle)
		} else {
			p.row(m.Address, m.Role, m.Zone, "down", m.Version, "", "", m.Obstacle)
		}
	}
	switch {
	case u.Level >= u.NewestLevel:
		p.line("\nThe cluster is at level %d, the newest that its processes support.", u.Level)
	case obstacles > 0:
		p.line("\nThe cluster is at level %d. It can't go to level %d yet, because of %d of its %d processes.", u.Level, u.NewestLevel, obstacles, len(u.Members))
	default:
		p.line("\nThe cluster is at level %d, and every process supports level %d. \"heatsink upgrade --finish\" raises it, and there is then no going back.", u.Level, u.NewestLevel)
	}
}
