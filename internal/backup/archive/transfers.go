package archive

import (
	"context"
	"strings"

	"heatsink/internal/rpc/wire"
)

// A Message is one of package wire.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func (a *Archive) putChecked(ctx context.Context, name string, m Message) error {
	data, _ := m.MarshalVT() // generated code, which can't fail
	return a.bucket.Put(ctx, name, append(checksum(data), data...))
}

func (a *Archive) getChecked(ctx context.Context, name string, into Message) error {
	data, err := a.bucket.Get(ctx, name)
	if err != nil {
		return err
	}
	if data, intact := splitSummary(data); !intact || into.UnmarshalVT(data) != nil {
		return damaged("%s is not as it was written", name)
	}
	return nil
}

func transfersFolder(kind wire.Transfer_Kind, table string) string {
	return strings.TrimSuffix("transfers/"+kind.Word()+"/"+table, "/")
}

func transferName(name *wire.TransferName) string {
	return transfersFolder(name.Kind, name.Table) + "/" + name.Id
}

// PutTransfer records how an export or an import has ended.
func (a *Archive) PutTransfer(ctx context.Context, t *wire.Transfer) error {
	return a.putChecked(ctx, transferName(t.FullName()), t)
}

// Transfer returns that record, or fs.ErrNotExist.
func (a *Archive) Transfer(ctx context.Context, name *wire.TransferName) (*wire.Transfer, error) {
	t := new(wire.Transfer)
	return t, a.getChecked(ctx, transferName(name), t)
}

// Transfers names the records of a table, or of all tables, in no order.
func (a *Archive) Transfers(ctx context.Context, kind wire.Transfer_Kind, table string) (names []*wire.TransferName, _ error) {
	found, err := a.bucket.List(ctx, transfersFolder(kind, table))
	for path := range found {
		if parts := strings.Split(path, "/"); len(parts) == 4 && ValidID(parts[3]) {
			names = append(names, &wire.TransferName{Kind: kind, Table: parts[2], Id: parts[3]})
		}
	}
	return names, err
}

// NotesFolder holds what a transfer needs only while it runs.
func NotesFolder(id string) string { return dataFolder(id) }

// PutNote keeps the result of one of a transfer's steps, for whichever control process is elected next.
func (a *Archive) PutNote(ctx context.Context, id, name string, m Message) error {
	return a.putChecked(ctx, dataName(id, name), m)
}

// Note reads one, or fails with fs.ErrNotExist.
func (a *Archive) Note(ctx context.Context, id, name string, into Message) error {
	return a.getChecked(ctx, dataName(id, name), into)
}

// DeleteNotes empties the NotesFolder.
func (a *Archive) DeleteNotes(ctx context.Context, id string) error {
	return a.deleteData(ctx, id, nil)
}
