package terminal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/time/rate"

	"heatsink/internal/cli/client"
)

const (
	// setPoll is how often a command asks how a backup set stands.
	setPoll = 200 * time.Millisecond
	// maxNamed is how many tables an error names.
	maxNamed = 20
)

type backupSet struct {
	ID                   string `json:"SetId"`
	BackupName, Status   string
	CreationDateTime     float64
	KeepSeconds          float64 // zero if no schedule deletes it
	Tables, Done, Missed int
	Cluster, Control     string `json:",omitempty"` // that made it
	Problem              string `json:",omitempty"`
}

func (s backupSet) restorable() bool { return s.Status == "AVAILABLE" || s.Status == "INCOMPLETE" }

func (s backupSet) kept() string {
	if s.KeepSeconds == 0 {
		return "until deleted"
	}
	return time.Duration(s.KeepSeconds * float64(time.Second)).String()
}

// whyUnusable is for a set that isn't restorable.
func (s backupSet) whyUnusable() string {
	if s.Status == "FAILED" {
		return fmt.Sprintf("backup set %s has failed: %s", s.ID, harmless(s.Problem))
	}
	return fmt.Sprintf("backup set %s is %s", s.ID, s.Status)
}

type setMember struct{ TableName, BackupArn, Outcome string }

// setContents is a backup set, with its members once it has ended.
type setContents struct {
	backupSet
	saved  []setMember
	missed []string
}

// checkReach is the first call of a long command, and the only one that gives up soon. The rest wait out any outage, and would take
// a wrong address or an unmounted store for one. It asks about a set that there can't be, which is quick however much the store holds.
func (a *Access) checkReach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := a.client.Call(ctx, client.Operator+"DescribeBackupSet", object{"SetId": "00000000000000-00000000"}, nil)
	if client.IsType(err, "BackupNotFoundException") {
		return nil
	}
	return a.advise(err)
}

func (a *Access) describeSet(ctx context.Context, id string) (set setContents, _ error) {
	for from := 0; ; {
		var page struct {
			Set     backupSet
			Members []setMember
			Next    int
		}
		err := a.client.Insist(ctx, client.Operator+"DescribeBackupSet", object{"SetId": id, "From": from}, &page)
		for _, member := range page.Members {
			switch member.Outcome {
			case "SAVED":
				set.saved = append(set.saved, member)
			case "MISSED", "GONE":
				set.missed = append(set.missed, member.TableName)
			}
		}
		if set.backupSet, from = page.Set, page.Next; err != nil || from == 0 {
			return set, err
		}
	}
}

// followSet reports a set's progress for as long as it has that status.
func (a *Access) followSet(ctx context.Context, id, status string) (setContents, error) {
	for progress := (&rate.Sometimes{Interval: progressEvery}); ; {
		set, err := a.describeSet(ctx, id)
		if ctx.Err() != nil {
			return set, fmt.Errorf(`interrupted. Control goes on with set %s, and "heatsink backup-sets" shows how it stands`, id)
		}
		if err != nil || set.Status != status {
			return set, err
		}
		progress.Do(func() { reportTables(set.Done, set.Tables, set.Problem) })
		_ = sleep(ctx, setPoll) // the next call notices an interruption
	}
}

func reportTables(done, all int, problem string) {
	switch {
	case problem != "":
		fmt.Fprintf(os.Stderr, "%d of %d tables; held up: %s\n", done, all, harmless(problem))
	case all > 0:
		fmt.Fprintf(os.Stderr, "%d of %d tables\n", done, all)
	}
}

func someOf(tables []string) string {
	if len(tables) > maxNamed {
		return fmt.Sprintf("%s and %d more", someOf(tables[:maxNamed]), len(tables)-maxNamed)
	}
	return harmless(strings.Join(tables, ", "))
}

// BackupAll has control back up every table, and waits for that.
type BackupAll struct {
	Name   string `arg:"" optional:"" default:"all" help:"A name for the set and its backups. It need not be unique."`
	Access `embed:""`
}

// Run runs the command.
func (c *BackupAll) Run(ctx context.Context) error {
	if err := c.checkReach(ctx); err != nil {
		return err
	}
	id, err := c.begin(ctx)
	if err != nil {
		return c.advise(err)
	}
	fmt.Fprintf(os.Stderr, "Making backup set %s. Control finishes it even if this command is stopped.\n", id)
	switch set, err := c.followSet(ctx, id, "CREATING"); {
	case err != nil:
		return c.advise(err)
	case !set.restorable():
		return errors.New(set.whyUnusable())
	case len(set.missed) > 0:
		return fmt.Errorf("backup set %s holds %d tables, but these could not be backed up, or were deleted before their turn: %s", id, len(set.saved), someOf(set.missed))
	default:
		return c.say(set.backupSet, "Backed up %s as set %s.", english.Plural(len(set.saved), "table", ""), id)
	}
}

// begin waits its turn. It never joins a set that is under way, since that may lack writes which were made before this command.
func (c *BackupAll) begin(ctx context.Context) (id string, _ error) {
	for notice := (&rate.Sometimes{Interval: time.Minute}); ; {
		var made backupSet
		err := c.client.Insist(ctx, client.Operator+"CreateBackupSet", object{"BackupName": c.Name}, &made)
		if !client.IsType(err, "BackupInUseException") {
			return made.ID, err
		}
		notice.Do(func() { fmt.Fprintf(os.Stderr, "Waiting: %v\n", c.advise(err)) })
		if err := sleep(ctx, time.Second); err != nil {
			return "", err
		}
	}
}

// BackupSets lists backup sets, or deletes one.
type BackupSets struct {
	List   listBackupSets  `cmd:"" default:"withargs" help:"List the backup sets in the store, whichever cluster made them."`
	Delete deleteBackupSet `cmd:"" help:"Delete a backup set and its tables' backups, or give up one that is being made."`
}

type listBackupSets struct {
	Access `embed:""`
}

// Run runs the command.
func (c *listBackupSets) Run(ctx context.Context) error {
	var list struct{ Sets []backupSet }
	if err := c.call(ctx, client.Operator+"ListBackupSets", object{}, &list); err != nil {
		return err
	}
	return c.show(list, func(p *page) {
		p.line("SET\tNAME\tSTATUS\tCREATED\tKEPT\tTABLES\tDONE\tCLUSTER\tCONTROL\tPROBLEM")
		for _, s := range list.Sets {
			p.row(s.ID, s.BackupName, s.Status, atSeconds(s.CreationDateTime).UTC(), s.kept(), s.Tables, s.Done, s.Cluster, s.Control, s.Problem)
		}
	})
}

type deleteBackupSet struct {
	Set    string `arg:"" help:"The set's ID."`
	Access `embed:""`
}

// Run runs the command.
func (c *deleteBackupSet) Run(ctx context.Context) error {
	var was struct{ Set backupSet }
	if err := c.call(ctx, client.Operator+"DescribeBackupSet", object{"SetId": c.Set}, &was); err == nil && was.Set.Status == "FAILED" {
		date, _, _ := strings.Cut(c.Set, "-")
		fmt.Fprintf(os.Stderr, "This set has failed, so its finished backups stay: this cluster may be a copy of one that is still making it. Their IDs begin with %s.\n", harmless(date))
	}
	if err := c.call(ctx, client.Operator+"DeleteBackupSet", object{"SetId": c.Set}, nil); err != nil {
		return err
	}
	switch _, err := c.followSet(ctx, c.Set, "DELETING"); {
	case err == nil:
		return errors.New("the set is still there: delete it again")
	case !client.IsType(err, "BackupNotFoundException"):
		return c.advise(err)
	}
	return c.say(object{}, "Deleted backup set %s.", c.Set)
}
