package terminal

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// linesAtOnce is about how many bytes of the file one call deals with. Its nodes read those items between clients' requests.
const linesAtOnce = 256 << 10

// Disputes deals with the items whose replicas differed.
type Disputes struct {
	Save   SaveDisputes `cmd:"" help:"Write every copy of each disputed item to a file, one item on a line."`
	Choose ChooseCopies `cmd:"" help:"Keep one node's copy of each item in that file, and serve the items again."`
}

// Help is shown by --help.
func (*Disputes) Help() string {
	return `An item is disputed if its replicas were found to differ. Every copy is kept, and requests for the item get a 503 until you choose. Two alike prove nothing, since one replica may have been rebuilt from the other: go by what your application knows. To choose differently for different items, divide the file's lines among several files.`
}

// A savedDispute is a line of the file.
type savedDispute struct {
	Table, Key string
	Found      time.Time
	Copies     []savedCopy
	ID         disputeID
}

type savedCopy struct {
	Nodes []string
	Item  json.RawMessage // as DynamoDB's protocol has it, or null if these nodes had no such item
}

type disputeID struct {
	Table, Hash, Fingerprint client.Hash
	Key                      []byte
}

// SaveDisputes writes the file.
type SaveDisputes struct {
	To     string `help:"The file, which must not exist yet." required:"" env:"-" type:"path" placeholder:"FILE"`
	Direct `embed:""`
}

// Run runs the command.
func (c *SaveDisputes) Run(ctx context.Context, cli *kong.Context) error {
	nodes, err := c.findNodes(ctx, cli.Stdout)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(c.To, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // an earlier one may have the only record of the copies that lost
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	counts, err := c.write(ctx, nodes.running, json.NewEncoder(out))
	if err = errors.Join(err, out.Flush(), file.Sync(), file.Close()); err != nil || len(counts) == 0 {
		err = errors.Join(err, os.Remove(c.To))
	}
	if err != nil {
		return err
	}
	for _, table := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(cli.Stdout, "Saved %d items of %s.\n", counts[table], table)
	}
	if err = nodes.checkAllSeen(); err == nil && len(counts) == 0 {
		fmt.Fprintln(cli.Stdout, "No item is disputed, so no file was written.")
	}
	return err
}

// write asks every replica, since any may be behind or about to move. It returns how many items each table has.
func (c *SaveDisputes) write(ctx context.Context, nodes []string, out *json.Encoder) (map[string]int, error) {
	answers, err := callEach(ctx, &c.Direct, nodes, wire.OperatorClient.CompareReplicas, new(wire.ComparisonOrder))
	if err != nil {
		return nil, err
	}
	out.SetEscapeHTML(false)
	counts, written := map[string]int{}, map[string]bool{}
	for i, answer := range answers {
		for _, r := range answer.Disputed {
			for more := true; more; more = len(r.Start) > 0 {
				page, err := callDirect(ctx, &c.Direct, nodes[i], wire.OperatorClient.ListDisputes, r)
				if err != nil {
					return nil, fmt.Errorf("%s: %w", nodes[i], err)
				}
				for _, it := range page.Items {
					line := describeDispute(r, it)
					if id := fmt.Sprint(line.ID); !written[id] {
						written[id], counts[r.Name] = true, counts[r.Name]+1
						err = cmp.Or(err, out.Encode(line))
					}
				}
				if r.Start = page.Next; err != nil {
					return nil, err
				}
			}
		}
	}
	return counts, nil
}

func describeDispute(r *wire.DisputedRange, it *wire.DisputePage_Item) savedDispute {
	line := savedDispute{
		Table: r.Name, Key: quoteKey(it.Key), Found: time.UnixMilli(it.Dispute.FoundMs).UTC(),
		ID: disputeID{Table: client.Hash(r.Table), Hash: client.Hash(it.Hash), Fingerprint: client.Hash(it.Dispute.Fingerprint()), Key: it.Key},
	}
	for _, c := range it.Dispute.Copies {
		saved := savedCopy{Nodes: c.Nodes}
		if len(c.Item) > 0 {
			saved.Item = item.Item(c.Item).AppendJSON(nil)
		}
		line.Copies = append(line.Copies, saved)
	}
	return line
}

// ChooseCopies ends the disputes that a file lists.
type ChooseCopies struct {
	From   string `help:"The file that \"heatsink disputes save\" wrote, or some of its lines. Changes to the items in it have no effect." required:"" env:"-" type:"path" placeholder:"FILE"`
	Keep   string `help:"The node whose copies are right, as the file names it. Where it had none, the item is deleted." required:"" env:"-" placeholder:"NODE"`
	Direct `embed:""`
}

// Run runs the command.
func (c *ChooseCopies) Run(ctx context.Context, cli *kong.Context) error {
	batches, err := c.read()
	if err != nil {
		return fmt.Errorf("nothing was done: %w", err)
	}
	nodes, err := c.findNodes(ctx, cli.Stdout)
	if err != nil {
		return err
	}
	ended, others := 0, 0
	for _, choices := range batches {
		n, err := c.choose(ctx, nodes.running, choices)
		if ended, others = ended+n, others+len(choices)-n; err != nil {
			return fmt.Errorf("%w. Run the same command again", err)
		}
	}
	fmt.Fprintf(cli.Stdout, "%d items now have the copy of %s. The file keeps the others.\n", ended, c.Keep)
	if others > 0 {
		if err := nodes.checkAllSeen(); err != nil {
			return err
		}
		fmt.Fprintf(cli.Stdout, "%d were left as they are, since the disputes that the file describes had ended already.\n", others)
	}
	return nil
}

func (c *ChooseCopies) read() (batches [][]*wire.Choice, _ error) {
	text, err := os.ReadFile(c.From)
	if err != nil {
		return nil, err
	}
	in := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	for n, full := 1, int64(0); ; n++ {
		if in.InputOffset() >= full && in.More() {
			batches, full = append(batches, nil), in.InputOffset()+linesAtOnce
		}
		var line savedDispute
		if err := in.Decode(&line); err == io.EOF && n > 1 {
			return batches, nil
		} else if err != nil || len(line.ID.Key) == 0 {
			return nil, fmt.Errorf("item %d of %s is not as \"heatsink disputes save\" wrote it: %w", n, c.From, cmp.Or(err, errors.New("it has no ID")))
		}
		if table, index := wire.SplitName(line.Table); index != "" {
			return nil, fmt.Errorf("item %d is an entry of a global index, which follows from its table. Delete the index %s of %s and create it again, and leave its lines out", n, index, table)
		}
		if !slices.ContainsFunc(line.Copies, func(saved savedCopy) bool { return slices.Contains(saved.Nodes, c.Keep) }) {
			return nil, fmt.Errorf("%s had no replica of item %d, %s %s", c.Keep, n, line.Table, line.Key)
		}
		id, last := line.ID, &batches[len(batches)-1]
		*last = append(*last, &wire.Choice{Table: uint64(id.Table), Hash: uint64(id.Hash), Key: id.Key, Fingerprint: uint64(id.Fingerprint), Node: c.Keep})
	}
}

// choose returns once no running replica has any of the disputes, with how many there were.
func (c *ChooseCopies) choose(ctx context.Context, nodes []string, choices []*wire.Choice) (ended int, _ error) {
	name := func(choice *wire.Choice) string { return fmt.Sprint(choice.Table, choice.Key, choice.Fingerprint) }
	seen := map[string]bool{}
	for progressed := time.Now(); ; {
		answers, err := callEach(ctx, &c.Direct, nodes, wire.OperatorClient.ChooseCopies, &wire.Choices{Choices: choices})
		if err != nil {
			return 0, err
		}
		left := map[string]bool{}
		for _, answer := range answers {
			for _, choice := range answer.Choices {
				left[name(choice)], seen[name(choice)] = true, true
			}
		}
		if len(left) == 0 {
			return len(seen), nil
		} else if len(left) < len(choices) {
			progressed = time.Now()
		} else if time.Since(progressed) > longPatience {
			return 0, errors.New("some items are still disputed, since their partitions have no leader or no room")
		}
		choices = slices.DeleteFunc(slices.Clone(choices), func(choice *wire.Choice) bool { return !left[name(choice)] })
		if err := sleep(ctx, askAgainAfter); err != nil {
			return 0, err
		}
	}
}
