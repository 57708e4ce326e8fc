package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"heatsink/internal/cli/client"
)

// Keys are the commands about access keys.
type Keys struct {
	Create CreateKey `cmd:"" help:"Create an access key, and show its secret this once."`
	List   ListKeys  `cmd:"" help:"List the access keys, without their secrets."`
	Revoke RevokeKey `cmd:"" help:"Revoke an access key, and end its console sessions."`
}

type accessKey struct {
	ID               string `json:"AccessKeyId"`
	Secret           string `json:"SecretAccessKey,omitempty"`
	Tables, Rights   []string
	Comment          string
	CreationDateTime float64
	Limits           keyLimits
}

// keyLimits keep one access key from filling the cluster with tables, partitions or budgets. That gain was not measured. Each is
// off by default, since no figure suits every key. Set all three on a key for anyone whom you don't trust with the whole cluster.
// See journal/bugs/s7-partitions-of-deleted-tables.md.
type keyLimits struct {
	Tables     uint64 `json:",omitempty" name:"max-tables" help:"The most tables that may match its patterns." placeholder:"N" env:"-"`
	Partitions uint64 `json:",omitempty" name:"max-partitions" help:"The most partitions that it may bring them to, in all." placeholder:"N" env:"-"`
	Budget     uint64 `json:",omitempty" name:"max-budget" help:"The most that their read and write budgets may add up to." placeholder:"UNITS" env:"-"`
}

func (l keyLimits) String() string {
	var limits []string
	for i, limit := range []uint64{l.Tables, l.Partitions, l.Budget} {
		if limit > 0 {
			limits = append(limits, fmt.Sprint(limit, " ", [...]string{"tables", "partitions", "units"}[i]))
		}
	}
	return cmp.Or(strings.Join(limits, ", "), "none")
}

// CreateKey makes an access key.
type CreateKey struct {
	Tables  []string  `required:"" help:"Patterns of the table names that it may use. In them * matches anything." placeholder:"PATTERN" env:"-"`
	Rights  []string  `required:"" help:"Some of read, write and admin. Admin on '*' also rules nodes and keys." placeholder:"RIGHT" env:"-"`
	Comment string    `help:"What it is for." placeholder:"TEXT"`
	Limits  keyLimits `embed:""`

	ID         string `help:"Give it the ID of a key of another cluster, so that the same clients can use both." placeholder:"ID" env:"-"`
	SecretFile string `help:"A file that holds that key's secret." type:"path" placeholder:"FILE" env:"-"`

	Access `embed:""`
}

// Run runs the command.
func (c *CreateKey) Run(ctx context.Context) error {
	var out struct{ AccessKey accessKey }
	in := object{"Tables": c.Tables, "Rights": c.Rights, "Comment": c.Comment, "Limits": c.Limits}
	if secret, err := readSecret(c.SecretFile, ""); err != nil {
		return fmt.Errorf("--secret-file: %w", err)
	} else if (c.ID == "") != (c.SecretFile == "") {
		return errors.New("--id and --secret-file go together")
	} else if c.ID != "" {
		in["AccessKeyId"], in["SecretAccessKey"] = c.ID, secret
	}
	switch err := c.call(ctx, client.Operator+"CreateAccessKey", in, &out); {
	case err != nil:
		return err
	case c.ID == out.AccessKey.ID:
		return c.say(out, "Created %s, with the secret that was given.", c.ID)
	case c.ID != "":
		return fmt.Errorf("this cluster runs an earlier release, which has created the key %s instead: revoke that, and finish the upgrade", out.AccessKey.ID)
	}
	return c.say(out, "# The secret can't be shown again.\nAWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s", out.AccessKey.ID, out.AccessKey.Secret)
}

// ListKeys lists the access keys.
type ListKeys struct {
	Access `embed:""`
}

// Run runs the command.
func (c *ListKeys) Run(ctx context.Context) error {
	var out struct{ AccessKeys []accessKey }
	if err := c.call(ctx, client.Operator+"ListAccessKeys", object{}, &out); err != nil {
		return err
	}
	return c.show(out, func(p *page) {
		p.line("ID\tRIGHTS\tTABLES\tLIMITS\tCREATED\tCOMMENT")
		for _, k := range out.AccessKeys {
			p.row(k.ID, k.Rights, k.Tables, k.Limits.String(), atSeconds(k.CreationDateTime), k.Comment)
		}
	})
}

// RevokeKey revokes an access key.
type RevokeKey struct {
	ID     string `arg:"" help:"The key's ID."`
	Access `embed:""`
}

// Run runs the command.
func (c *RevokeKey) Run(ctx context.Context) error {
	if err := c.call(ctx, client.Operator+"RevokeAccessKey", object{"AccessKeyId": c.ID}, nil); err != nil {
		return err
	}
	return c.say(object{}, "Revoked %s. Routers that are in touch with control stop taking it within a second.", c.ID)
}
