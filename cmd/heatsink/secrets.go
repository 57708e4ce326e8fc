package main

import (
	"fmt"

	"heatsink/internal/sys/secrets"
)

type secretsCmd struct {
	Export exportCmd `cmd:"" help:"Write a folder with only what one role needs, or bring one up to date."`
	Rotate rotateCmd `cmd:"" help:"Take one of the three steps that replace the authority and every role's certificate."`
	NewKey newKeyCmd `cmd:"" help:"Replace the first access key, for a catalog that has lost every administrator's."`
}

type newKeyCmd struct {
	Secrets string `required:"" placeholder:"DIR" help:"The folder that \"heatsink init\" wrote."`
}

func (c *newKeyCmd) Run() error { return secrets.ReplaceFirstKey(c.Secrets) }

type exportCmd struct {
	Secrets string       `required:"" placeholder:"DIR" help:"The folder that \"heatsink init\" wrote."`
	Role    secrets.Role `arg:"" enum:"control,node,router,operator" help:"One of ${enum}."`
	To      string       `arg:"" help:"The folder to write."`

	Advertise string `env:"-" placeholder:"HOST:PORT" help:"Give the node that advertises this address a certificate of its own, which passes for no other node."`
}

func (c *exportCmd) Run() error { return secrets.Export(c.Secrets, c.Role, c.Advertise, c.To) }

type rotateCmd struct {
	Secrets string       `required:"" placeholder:"DIR" help:"The folder that \"heatsink init\" wrote."`
	Step    secrets.Step `arg:"" enum:"begin,switch,finish" help:"One of ${enum}, in that order."`
}

func (c *rotateCmd) Run() error {
	revision, err := secrets.Rotate(c.Secrets, c.Step)
	if err == nil {
		fmt.Printf("The secrets are at revision %d. Copy them to every process, and take no other step until each shows heatsink_secrets_revision %[1]d.\n", revision)
	}
	return err
}
