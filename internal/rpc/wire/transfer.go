package wire

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/google/uuid"
)

// FullName returns what the transfer is found by.
func (t *Transfer) FullName() *TransferName {
	return &TransferName{Kind: t.GetKind(), Table: t.GetTable(), Id: t.GetId()}
}

// ARN returns the name by which clients know it.
func (t *Transfer) ARN() string { return t.TableArn + "/" + t.Kind.Word() + "/" + t.Id }

// Word returns "export" or "import".
func (k Transfer_Kind) Word() string { return strings.ToLower(k.String()) }

// ExportKey returns the name of a file beside an export's manifests.
func (t *Transfer) ExportKey(name string) string { return t.exportsFolder() + t.Id + "/" + name }

// DataKey returns that of one of its files of items. As in DynamoDB, incremental exports share a folder for those.
func (t *Transfer) DataKey(name string) string {
	if t.FromS != 0 {
		return t.exportsFolder() + "data/" + name
	}
	return t.ExportKey("data/" + name)
}

// ExportsFolder is what DynamoDB puts between an export's prefix and its ID.
const ExportsFolder = "AWSDynamoDB"

func (t *Transfer) exportsFolder() string {
	return strings.TrimPrefix(strings.TrimSuffix(t.Prefix, "/")+"/"+ExportsFolder+"/", "/")
}

// Add takes the counts of a part.
func (t *Transfer) Add(part *TransferPart) {
	t.Items, t.Bytes, t.Errors = t.Items+part.Items, t.Bytes+part.Bytes, t.Errors+part.Errors
}

// View returns an incremental export's ExportViewType.
func (t *Transfer) View() string {
	if t.OldImages {
		return "NEW_AND_OLD_IMAGES"
	}
	return "NEW_IMAGE"
}

// EarliestSecond returns an export's time. If none was asked for, it is a later one if this can't be restored, and zero if it isn't known yet.
func (t *Transfer) EarliestSecond() int64 { return cmp.Or(t.AtS, t.LeastS) }

// InvalidItems is the code of an import that has failed only by leaving some items out.
const InvalidItems = "ItemValidationError"

// HasFilledItsTable reports whether an import has ended with a table that stays.
func (t *Transfer) HasFilledItsTable() bool {
	return t.Status == Transfer_COMPLETED || t.FailureCode == InvalidItems
}

// TableUUID gives a table's ID the form that DynamoDB's have.
func TableUUID(id uint64) string {
	return uuid.NewSHA1(uuid.Nil, binary.BigEndian.AppendUint64(nil, id)).String()
}
