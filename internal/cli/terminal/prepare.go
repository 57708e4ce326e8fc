package terminal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// Prepare announces an event, cancels it, or shows it.
type Prepare struct {
	OnTable  `embed:""`
	Prefix   []string      `help:"The event's partition keys begin with this. Repeat it for up to 100." sep:"none" env:"-"`
	Key      []string      `help:"One of its partition keys. Repeat it for up to 1,000. Listed keys are also given partitions of their own." sep:"none" env:"-"`
	KeysFile *os.File      `help:"A file of such keys, one to a line, or - for standard input." placeholder:"FILE" env:"-"`
	From     time.Time     `help:"When it begins, as YYYY-MM-DDThh:mm:ssZ (default: now)." placeholder:"TIME" env:"-"`
	Until    time.Time     `help:"When it ends." xor:"end" placeholder:"TIME" env:"-"`
	For      time.Duration `help:"How long it lasts, such as 2h30m." xor:"end" placeholder:"DURATION" env:"-"`
	Cancel   bool          `help:"Withdraw the table's announcement." env:"-"`
}

// Help is shown by --help.
func (*Prepare) Help() string {
	return "An announced key ranks as hot from its first request, so at a limit it is refused before any other key is slowed. " +
		"A new announcement replaces the last. With no flags, this shows the table's announcement."
}

// Run runs the command.
func (c *Prepare) Run(ctx context.Context) error {
	in, err := c.announcement(ctx)
	if err != nil {
		return err
	}
	table := wire.OwnerOf(c.Table) // the name of an index only says whose keys are listed
	if len(in) > 0 {
		in["TableName"] = table
		if err := c.call(ctx, client.Operator+"PrepareTable", in, &struct{}{}); err != nil {
			return err
		}
	}
	var found inspect.Preparation
	if err := c.call(ctx, inspect.DescribePreparation, object{"TableName": table}, &found); err != nil {
		return err
	}
	return c.show(found, func(p *page) {
		if found.Announcement == nil {
			p.line("%s is not prepared for any event.", table)
			return
		}
		p.line("%s is prepared %s.", table, describeEvent(*found.Announcement))
		for _, prefix := range found.KeyPrefixes {
			p.line("Prefix: %q", prefix)
		}
	})
}

// announcement returns the parameters that the flags give, if any.
func (c *Prepare) announcement(ctx context.Context) (object, error) {
	keys, err := c.keys()
	if err != nil {
		return nil, err
	}
	named, ends := len(c.Prefix)+len(keys) > 0, c.For != 0 || !c.Until.IsZero()
	switch given := named || ends || !c.From.IsZero() || c.KeysFile != nil; {
	case c.Cancel && given:
		return nil, errors.New("--cancel takes no keys and no times")
	case c.Cancel:
		return object{"Cancel": true}, nil
	case !given:
		return nil, nil
	case !named:
		return nil, errors.New("name the event's keys, with --prefix, --key or --keys-file")
	case !ends:
		return nil, errors.New("say when the event ends, with --until or --for")
	}
	typed, err := c.typed(ctx, keys)
	in, from := object{"KeyPrefixes": c.Prefix, "Keys": typed, "Until": inSeconds(c.Until)}, time.Now()
	if !c.From.IsZero() {
		in["From"], from = inSeconds(c.From), c.From
	}
	if c.For != 0 {
		in["Until"] = inSeconds(from.Add(c.For))
	}
	return in, err
}

func (c *Prepare) keys() ([]string, error) {
	if c.KeysFile == nil {
		return c.Key, nil
	}
	defer c.KeysFile.Close()
	text, err := io.ReadAll(transform.NewReader(c.KeysFile, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	keys := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' })
	for _, key := range keys {
		// A misread key would be announced like any other, and nothing would show the mistake before the event.
		if strings.ContainsAny(key, "\ufffd\ufeff\x00") {
			return nil, fmt.Errorf("%s isn't plain UTF-8 at the key %.40q: save it as that", c.KeysFile.Name(), key)
		}
	}
	return append(c.Key, keys...), err
}

func inSeconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

func describeEvent(a inspect.Announcement) string {
	return fmt.Sprintf("from %s until %s: %s", text(atSeconds(a.From)), text(atSeconds(a.Until)), a.Summary)
}
