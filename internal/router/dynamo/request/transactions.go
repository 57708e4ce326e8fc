package request

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// DynamoDB's limits on a transaction.
const (
	maxActions          = 100
	MaxTransactionBytes = 4 << 20 // of the items that it reads, or of its items and expressions if it writes
	maxTokenLength      = 36
)

// ErrTransactionTooLarge is the error of one that passes MaxTransactionBytes.
const ErrTransactionTooLarge item.Invalid = "Transaction request cannot be larger than 4 MB"

// A Transaction is a TransactGetItems or a TransactWriteItems.
type Transaction struct {
	Capacity Capacity
	Metrics  bool   // ReturnItemCollectionMetrics
	Token    []byte // ClientRequestToken, or nil
	Actions  []Action
	// Work is what compiling it takes, in the bytes of Params.Work. Placeholders can make that far more than its text.
	Work int
}

// An Action is what a transaction does with one item: it has a Get or a Write.
type Action struct {
	Table string
	Get   *Get
	Write *Write
}

// TransactionOutline is BatchOutline for a transaction. It returns the table of the first action.
func (p *Params) TransactionOutline() (table []byte, actions int) {
	items := p.raw("TransactItems")
	p.decoder.ResetBytes(items)
	if first, err := p.decoder.ArrIter(); err == nil && first.Next() { // the decoding will find what is wrong
		_ = p.decoder.ObjBytes(func(d *jx.Decoder, _ []byte) error {
			if d.Next() != jx.Object {
				return d.Skip()
			}
			return d.ObjBytes(func(d *jx.Decoder, name []byte) (err error) {
				if string(name) != "TableName" {
					return d.Skip()
				}
				table, err = d.StrBytes()
				return err
			})
		})
	}
	return table, mostEntries(items)
}

// HasToken reports whether the request has a ClientRequestToken.
func (p *Params) HasToken() bool { return p.has(tokenParam) }

const tokenParam = "ClientRequestToken"

// TransactGet decodes a TransactGetItems.
func (p *Params) TransactGet() (Transaction, error) {
	t := Transaction{Capacity: p.capacity()}
	t.readActions(p, func(either *Params) {
		either.require("Get")
		t.readAction(either, "Get", func(inner *Params, a *Action) {
			get, _ := inner.Get() // within has the error
			get.Strong, get.HalfPrice, a.Get = true, false, &get
		})
	})
	return t, p.finish()
}

// writeActions has the parameter that holds each kind of action, and the expression that it can't do without.
var writeActions = [...]struct{ param, needs string }{
	wire.Write_PUT:    {param: "Put"},
	wire.Write_UPDATE: {param: "Update", needs: "UpdateExpression"},
	wire.Write_DELETE: {param: "Delete"},
	wire.Write_CHECK:  {param: "ConditionCheck", needs: "ConditionExpression"},
}

// TransactWrite decodes a TransactWriteItems.
func (p *Params) TransactWrite() (Transaction, error) {
	t, size := Transaction{Capacity: p.capacity(), Metrics: p.collectionMetrics()}, 0
	if p.HasToken() {
		token := p.text(tokenParam)
		p.broken.length(tokenParam, token, utf8.RuneCountInString(token), 1, maxTokenLength)
		t.Token = []byte(token)
	}
	t.readActions(p, func(either *Params) {
		before := len(t.Actions)
		for kind, action := range writeActions {
			t.readAction(either, action.param, func(inner *Params, a *Action) {
				if action.needs != "" {
					inner.require(action.needs)
				}
				write, _ := inner.Write(wire.Write_Kind(kind)) // within has the error
				a.Write, size = &write, size+write.size()
			})
		}
		if len(t.Actions) != before+1 {
			either.fail(item.Invalid("TransactItems can only contain one of Check, Put, Update or Delete"))
		} else if size > MaxTransactionBytes {
			either.fail(ErrTransactionTooLarge)
		}
	})
	t.Work = size / copiesPerDecoding
	return t, p.finish()
}

// readActions reads each element of TransactItems, up to the first that is wrong.
func (t *Transaction) readActions(p *Params, read func(either *Params)) {
	const param = "TransactItems"
	elements := p.list(param, p.raw(param))
	if !p.has(param) {
		p.broken.missing(param)
	} else if n := len(elements); n == 0 || n > maxActions {
		p.broken.length(param, "["+strings.TrimSuffix(strings.Repeat("Action, ", min(n, maxActions+1)), ", ")+"]", n, 1, maxActions)
		return
	}
	t.Actions = make([]Action, 0, len(elements))
	for i := 0; i < len(elements) && p.err == nil; i++ {
		p.entriesSeen = 0 // an action that is valid uses every entry, so its expressions' length bounds them
		p.within(elements[i], read)
	}
}

// onlyOutside are the parameters that a call for one item has, and an action lacks.
var onlyOutside = slices.Concat(getStyle.legacy, updateStyle.legacy,
	[]string{"ConsistentRead", "ReturnValues", "ReturnConsumedCapacity", "ReturnItemCollectionMetrics"})

// readAction adds the action in a parameter, if that is there.
func (t *Transaction) readAction(either *Params, param string, read func(*Params, *Action)) {
	if !either.has(param) {
		return
	}
	either.within(either.raw(param), func(inner *Params) {
		for _, m := range inner.members {
			if slices.Contains(onlyOutside, string(m.name)) {
				inner.fail(item.Invalidf("A transaction's %s has no parameter %s", param, m.name))
			}
		}
		table, err := inner.TableName()
		inner.fail(err)
		t.Actions = append(t.Actions, Action{Table: table})
		read(inner, &t.Actions[len(t.Actions)-1])
	})
}

// Compile returns the action's request, without its hash and ID.
func (a Action) Compile(schema item.Schema, indexes []index.Index) (*wire.Request, error) {
	if a.Get != nil {
		return a.Get.Compile(schema, a.Get.Key)
	}
	return a.Write.Compile(schema, indexes)
}
