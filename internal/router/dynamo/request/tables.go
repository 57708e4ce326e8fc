package request

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// Decode reads the body of a call that is too rare for its speed to matter.
// As Params does, it rejects any parameter that has no field to go into.
func Decode(body []byte, into any) error {
	if room := maxAllEntries; countValues(jx.DecodeBytes(body), &room) != nil && room < 0 {
		return errTooManyEntries // each would take far more memory than it has bytes
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		// The library has no type for this error.
		if name, ok := strings.CutPrefix(err.Error(), "json: unknown field "); ok {
			return Unsupported("the parameter " + strings.Trim(name, `"`))
		}
		return item.Malformed("Malformed JSON in the request: " + err.Error())
	}
	if _, err := decoder.Token(); err != io.EOF {
		return item.Malformed("Unexpected text after the request")
	}
	return nil
}

// countValues takes one from room for each JSON value, and stops when there is none left.
func countValues(d *jx.Decoder, room *int) error {
	if *room--; *room < 0 {
		return errTooManyEntries
	}
	switch d.Next() {
	case jx.Array:
		return d.Arr(func(d *jx.Decoder) error { return countValues(d, room) })
	case jx.Object:
		return d.ObjBytes(func(d *jx.Decoder, _ []byte) error { return countValues(d, room) })
	}
	return d.Skip()
}

// TableID gives a table's ID the form that DynamoDB's have.
func TableID(id uint64) string { return wire.TableUUID(id) }

// OnTable is the part of a call that names an existing table.
type OnTable struct{ TableName *string }

const errNoTableName item.Invalid = "The parameter 'TableName' is required but was not present in the request"

// Table returns the table's name.
func (r OnTable) Table() (string, error) {
	if r.TableName == nil {
		return "", errNoTableName
	}
	return tableName(*r.TableName)
}

// OnResource is OnTable for the calls about tags, which name a table by its ARN.
type OnResource struct{ ResourceArn string }

// Table returns the table's name.
func (r OnResource) Table() (string, error) {
	name, ok := nameInARN(r.ResourceArn)
	if !ok {
		return "", item.Invalidf("Invalid TableArn: Invalid ResourceArn provided as input %s", r.ResourceArn)
	}
	return tableName(name)
}

// These appear in both requests and responses, under DynamoDB's names.
type (
	// A KeySchemaElement gives an attribute's part in the primary key.
	KeySchemaElement struct{ AttributeName, KeyType string }
	// An AttributeDefinition gives a key attribute's type.
	AttributeDefinition struct{ AttributeName, AttributeType string }
	// A Tag is a label on a table.
	Tag struct {
		Key   string
		Value *string // it may be empty, but not missing
	}
	// ProvisionedThroughput gives the budgets of a PROVISIONED table, or of one of its global indexes.
	ProvisionedThroughput struct{ ReadCapacityUnits, WriteCapacityUnits int64 }
	// OnDemandThroughput caps a PAY_PER_REQUEST table. In a request, -1 removes a cap.
	OnDemandThroughput struct {
		MaxReadRequestUnits  *int64 `json:",omitempty"`
		MaxWriteRequestUnits *int64 `json:",omitempty"`
	}
	// WarmThroughput is what a table or a global index is to have partitions for before its load comes.
	WarmThroughput struct{ ReadUnitsPerSecond, WriteUnitsPerSecond *int64 }
	// A TimeToLiveSpecification turns expiry on or off.
	TimeToLiveSpecification struct {
		AttributeName string
		Enabled       *bool
	}
)

func (e KeySchemaElement) String() string {
	return fmt.Sprintf("KeySchemaElement(attributeName=%s, keyType=%s)", e.AttributeName, e.KeyType)
}

// LimitsOf returns the limits that a PAY_PER_REQUEST table has of its own.
func LimitsOf(billing *wire.Billing) OnDemandThroughput {
	limit := func(units uint64) *int64 {
		if units == 0 {
			return nil
		}
		return new(int64(units))
	}
	return OnDemandThroughput{limit(billing.ReadUnits), limit(billing.WriteUnits)}
}

// The values of BillingMode.
const (
	Provisioned   = "PROVISIONED"
	PayPerRequest = "PAY_PER_REQUEST"
)

// settings are the parameters that CreateTable and UpdateTable share.
type settings struct {
	BillingMode               string
	ProvisionedThroughput     *ProvisionedThroughput
	OnDemandThroughput        *OnDemandThroughput
	WarmThroughput            *WarmThroughput
	DeletionProtectionEnabled *bool
	StreamSpecification       *StreamSpecification
	SSESpecification          *SSESpecification

	TableClass string // tools send it even to ask for the usual one
}

// An SSESpecification asks for encryption at rest. Control knows whether the cluster has that.
type SSESpecification struct {
	Enabled                 bool
	SSEType, KMSMasterKeyId string
}

// Change returns whether a table is to be shown as encrypted, or nil if that is to stay as it is.
func (s *SSESpecification) Change(was bool) *bool {
	if s == nil || !s.Enabled && !was { // tools send it even to ask for none, which needs no level
		return nil
	}
	return &s.Enabled
}

func (s *settings) constrain(broken *violations) {
	if s.BillingMode != "" {
		broken.enum("BillingMode", s.BillingMode, []string{Provisioned, PayPerRequest})
	}
	s.ProvisionedThroughput.constrain(broken, "")
	if sse := s.SSESpecification; sse != nil && sse.SSEType != "" {
		broken.enum("sSESpecification.sSEType", sse.SSEType, []string{"AES256", "KMS"})
	}
	s.WarmThroughput.constrain(broken, "")
	s.StreamSpecification.constrain(broken)
}

func (t *WarmThroughput) constrain(broken *violations, path string) {
	if t == nil {
		return
	}
	if t.ReadUnitsPerSecond == nil && t.WriteUnitsPerSecond == nil {
		broken.missing(path + "warmThroughput.readUnitsPerSecond")
	}
	broken.between(path+"warmThroughput.readUnitsPerSecond", *cmp.Or(t.ReadUnitsPerSecond, new(int64(1))), 1, math.MaxInt64)
	broken.between(path+"warmThroughput.writeUnitsPerSecond", *cmp.Or(t.WriteUnitsPerSecond, new(int64(1))), 1, math.MaxInt64)
}

// over returns the warm throughput that follows an old one. Unlike DynamoDB's it may be lower, so that partitions can merge after an event.
func (t *WarmThroughput) over(old *wire.Throughput) *wire.Throughput {
	if t == nil {
		return old
	}
	return &wire.Throughput{
		Reads:  uint64(*cmp.Or(t.ReadUnitsPerSecond, new(int64(old.GetReads())))),
		Writes: uint64(*cmp.Or(t.WriteUnitsPerSecond, new(int64(old.GetWrites())))),
	}
}

func (t *ProvisionedThroughput) constrain(broken *violations, path string) {
	if t != nil {
		broken.between(path+"provisionedThroughput.writeCapacityUnits", t.WriteCapacityUnits, 1, math.MaxInt64)
		broken.between(path+"provisionedThroughput.readCapacityUnits", t.ReadCapacityUnits, 1, math.MaxInt64)
	}
}

func (s *settings) supported() error {
	switch sse := cmp.Or(s.SSESpecification, new(SSESpecification)); {
	case sse.KMSMasterKeyId != "": // its owner would count on that key's being revoked
		return Unsupported("encryption under a key of the table's own (KMSMasterKeyId in SSESpecification)")
	case sse.SSEType != "" && !sse.Enabled:
		return item.BadParameter("SSEType can not be specified if Enabled is false")
	case s.TableClass != "" && s.TableClass != "STANDARD":
		return Unsupported("the TableClass " + s.TableClass)
	}
	return s.StreamSpecification.check()
}

// billing applies the settings to what a table had, which is nil for a new one.
func (s *settings) billing(old *wire.Billing) (*wire.Billing, error) {
	if s.BillingMode == PayPerRequest || s.BillingMode == "" && old.GetPayPerRequest() {
		return s.onDemand(old)
	}
	switch t := s.ProvisionedThroughput; {
	case s.OnDemandThroughput != nil:
		return nil, item.BadParameter("OnDemandThroughput can only be specified when BillingMode is PAY_PER_REQUEST")
	case t == nil && s.BillingMode == "" && s.WarmThroughput != nil && old != nil:
		return &wire.Billing{ReadUnits: old.ReadUnits, WriteUnits: old.WriteUnits, Warm: s.WarmThroughput.over(old.Warm)}, nil
	case t == nil:
		return nil, item.BadParameter("ReadCapacityUnits and WriteCapacityUnits must both be specified when BillingMode is PROVISIONED")
	default:
		return &wire.Billing{ReadUnits: uint64(t.ReadCapacityUnits), WriteUnits: uint64(t.WriteCapacityUnits), Warm: s.WarmThroughput.over(old.GetWarm())}, nil
	}
}

func (s *settings) onDemand(old *wire.Billing) (*wire.Billing, error) {
	if s.ProvisionedThroughput != nil {
		return nil, item.BadParameter("Neither ReadCapacityUnits nor WriteCapacityUnits can be specified when BillingMode is PAY_PER_REQUEST")
	}
	billing := &wire.Billing{PayPerRequest: true, Warm: s.WarmThroughput.over(old.GetWarm())}
	if old.GetPayPerRequest() {
		billing.ReadUnits, billing.WriteUnits = old.ReadUnits, old.WriteUnits
	}
	set := func(units *uint64, limit *int64) error {
		if limit == nil {
			return nil
		}
		if *limit < 1 && *limit != -1 {
			return item.BadParameter("OnDemandThroughput must be at least 1, or -1 for the cluster's default")
		}
		*units = uint64(max(*limit, 0))
		return nil
	}
	if t := s.OnDemandThroughput; t != nil {
		return billing, cmp.Or(set(&billing.ReadUnits, t.MaxReadRequestUnits), set(&billing.WriteUnits, t.MaxWriteRequestUnits))
	}
	return billing, nil
}

// CreateTable is the call of that name.
type CreateTable struct {
	TableName *string
	settings
	KeySchema            []KeySchemaElement
	AttributeDefinitions []AttributeDefinition
	Tags                 []Tag

	LocalSecondaryIndexes  []IndexDefinition
	GlobalSecondaryIndexes []GlobalIndex
}

// Table returns the new table's name.
func (r *CreateTable) Table() (string, error) {
	if r.TableName == nil {
		return "", errNoTableName
	}
	if name, ok := nameInARN(*r.TableName); ok {
		return name, checkTableName(name)
	}
	return *r.TableName, checkTableName(*r.TableName)
}

// Build returns the table that is asked for.
func (r *CreateTable) Build() (*wire.Table, error) {
	name, err := r.Table()
	if err := cmp.Or(err, r.constrain(), r.supported()); err != nil {
		return nil, err
	}
	if len(r.AttributeDefinitions) < len(r.KeySchema) {
		return nil, item.Invalid("Invalid KeySchema: Some index key attribute have no definition")
	}
	table := &wire.Table{Name: name, DeletionProtection: r.DeletionProtectionEnabled != nil && *r.DeletionProtectionEnabled}
	table.Encrypted = r.SSESpecification != nil && r.SSESpecification.Enabled
	if table.PartitionKey, table.SortKey, err = keysOf(r.KeySchema, r.AttributeDefinitions); err != nil {
		return nil, err
	}
	if table.Indexes, err = r.localIndexes(table); err != nil {
		return nil, err
	}
	if table.Billing, err = r.billing(nil); err != nil {
		return nil, err
	}
	if table.GlobalIndexes, err = r.globalIndexes(table.Billing); err != nil {
		return nil, err
	}
	if len(r.AttributeDefinitions) != len(AttributeDefinitions(table)) {
		return nil, item.BadParameter("Number of attributes in KeySchema does not exactly match number of attributes defined in AttributeDefinitions")
	}
	if change := r.StreamSpecification.change(); change.GetEnable() {
		table.Streams = &wire.Streams{All: []*wire.Stream{{View: change.View}}}
	}
	table.Tags, err = Tags(r.Tags)
	return table, err
}

func (r *CreateTable) constrain() error {
	var broken violations
	r.settings.constrain(&broken)
	constrainAttributes(&broken, r.AttributeDefinitions)
	constrainKeys(&broken, "keySchema", r.KeySchema)
	constrainIndexes(&broken, "localSecondaryIndexes", r.LocalSecondaryIndexes)
	constrainGlobalIndexes(&broken, "globalSecondaryIndexes", r.GlobalSecondaryIndexes)
	return broken.err()
}

func constrainAttributes(broken *violations, definitions []AttributeDefinition) {
	for i, d := range definitions {
		path := memberPath("attributeDefinitions", i)
		broken.length(path+"attributeName", d.AttributeName, len(d.AttributeName), 1, maxName)
		broken.enum(path+"attributeType", d.AttributeType, []string{"B", "N", "S"})
	}
}

func constrainKeys(broken *violations, path string, schema []KeySchemaElement) {
	var shown []string
	for i, e := range schema {
		broken.enum(fmt.Sprintf("%s.%d.member.keyType", path, i+1), e.KeyType, []string{"HASH", "RANGE"})
		shown = append(shown, e.String())
	}
	broken.length(path, "["+strings.Join(shown, ", ")+"]", len(schema), 1, 2)
}

// keysOf returns the key of the table, or of an index, with its types.
func keysOf(schema []KeySchemaElement, definitions []AttributeDefinition) (partition, sort *wire.KeyAttribute, err error) {
	var keys [2]*wire.KeyAttribute
	for i, e := range schema {
		if want := [...]string{"HASH", "RANGE"}[i]; e.KeyType != want {
			return nil, nil, item.Invalidf("Invalid KeySchema: The %s KeySchemaElement is not a %s key type", [...]string{"first", "second"}[i], want)
		}
		at := slices.IndexFunc(definitions, func(d AttributeDefinition) bool { return d.AttributeName == e.AttributeName })
		if at < 0 {
			return nil, nil, item.BadParameter("Some index key attributes are not defined in AttributeDefinitions. Keys: [%s]", e.AttributeName)
		}
		keys[i] = &wire.KeyAttribute{Name: e.AttributeName, Type: definitions[at].AttributeType}
	}
	if keys[0].Name == keys[1].GetName() {
		return nil, nil, item.Invalid("Both the Hash Key and the Range Key element in the KeySchema have the same name")
	}
	return keys[0], keys[1], nil
}

// UpdateTable is the call of that name.
type UpdateTable struct {
	OnTable
	settings
	AttributeDefinitions []AttributeDefinition // they matter only to indexes

	GlobalSecondaryIndexUpdates []indexUpdate
}

// Check finds what is wrong whatever the table.
func (r *UpdateTable) Check() error {
	var broken violations
	r.constrain(&broken)
	constrainAttributes(&broken, r.AttributeDefinitions)
	if err := cmp.Or(broken.err(), r.supported(), r.checkIndexUpdates()); err != nil {
		return err
	}
	if !r.changesBilling() && !r.changesMore() {
		return item.Invalid("At least one of ProvisionedThroughput, BillingMode, OnDemandThroughput, WarmThroughput, SSESpecification, StreamSpecification, GlobalSecondaryIndexUpdates or DeletionProtectionEnabled is required")
	}
	return nil
}

func (r *UpdateTable) changesBilling() bool {
	return r.BillingMode != "" || r.ProvisionedThroughput != nil || r.OnDemandThroughput != nil || r.WarmThroughput != nil
}

func (r *UpdateTable) changesMore() bool {
	return r.DeletionProtectionEnabled != nil || r.SSESpecification != nil || r.StreamSpecification != nil || len(r.GlobalSecondaryIndexUpdates) > 0
}

// Build returns the change that is asked of the table.
func (r *UpdateTable) Build(table *wire.Table) (_ *wire.TableUpdate, err error) {
	update := &wire.TableUpdate{Name: table.Name, DeletionProtection: r.DeletionProtectionEnabled, Stream: r.StreamSpecification.change()}
	update.Encrypted = r.SSESpecification.Change(table.Encrypted)
	if r.changesBilling() {
		update.BillingWas = table.Billing
		if update.Billing, err = r.billing(table.Billing); err != nil {
			return nil, err
		}
	}
	billing := cmp.Or(update.Billing, table.Billing)
	if !r.changesMore() && r.WarmThroughput == nil && !billing.PayPerRequest && billing.EqualVT(table.Billing) {
		return nil, item.Invalidf("The provisioned throughput for the table will not change. The requested value equals the current value. "+
			"Current ReadCapacityUnits provisioned for the table: %d. Current WriteCapacityUnits provisioned for the table: %d.", billing.ReadUnits, billing.WriteUnits)
	}
	update.GlobalIndexes, err = r.indexUpdate(table, billing)
	return update, err
}

var tagText = regexp.MustCompile(`^[\p{L}\p{Z}\p{N}_.:/=+@-]*$`)

// Tags returns a list of tags by key. Control checks their number, their lengths and what Heatsink's own say.
func Tags(list []Tag) (map[string]string, error) {
	tags := map[string]string{}
	for _, tag := range list {
		switch {
		case tag.Value == nil:
			return nil, item.BadParameter("The tag %q has no Value", tag.Key)
		case !tagText.MatchString(tag.Key) || !tagText.MatchString(*tag.Value):
			return nil, item.BadParameter("A tag may have only letters, digits, spaces and _.:/=+@-: %q", tag.Key)
		case strings.HasPrefix(strings.ToLower(tag.Key), "aws:"):
			return nil, item.BadParameter("A tag's key may not begin with aws: %q", tag.Key)
		}
		tags[tag.Key] = *tag.Value
	}
	if len(tags) < len(list) {
		return nil, item.BadParameter("Duplicate tag keys are not allowed")
	}
	return tags, nil
}

// CheckTagKeys checks the keys of an UntagResource.
func CheckTagKeys(keys []string) error {
	const maxTagKey = 128
	var broken violations
	if keys == nil {
		broken.missing("TagKeys")
	}
	for i, key := range keys {
		broken.length(fmt.Sprintf("tagKeys.%d.member", i+1), key, utf8.RuneCountInString(key), 1, maxTagKey)
	}
	return broken.err()
}

// ListTables is the call of that name.
type ListTables struct {
	ExclusiveStartTableName *string
	Limit                   *int64
}

// Build returns the page that is asked for.
func (r *ListTables) Build() (*wire.ListTablesRequest, error) {
	const most = 100
	list := &wire.ListTablesRequest{Limit: most}
	var broken violations
	if r.ExclusiveStartTableName != nil {
		list.After = *r.ExclusiveStartTableName
		broken.tableName("ExclusiveStartTableName", list.After)
	}
	if r.Limit != nil {
		list.Limit = uint32(*r.Limit)
		broken.between("Limit", *r.Limit, 1, most)
	}
	return list, broken.err()
}

// UpdateTimeToLive is the call of that name.
type UpdateTimeToLive struct {
	OnTable
	TimeToLiveSpecification TimeToLiveSpecification
}

// Check finds what is wrong whatever the table.
func (r *UpdateTimeToLive) Check() error {
	var broken violations
	spec := r.TimeToLiveSpecification
	broken.length("timeToLiveSpecification.attributeName", spec.AttributeName, len(spec.AttributeName), 1, maxName)
	if spec.Enabled == nil {
		broken.missing("timeToLiveSpecification.enabled")
	}
	return broken.err()
}

// Build returns the change that is asked of the table.
func (r *UpdateTimeToLive) Build(table *wire.Table) (*wire.TableUpdate, error) {
	attribute, enable := r.TimeToLiveSpecification.AttributeName, *r.TimeToLiveSpecification.Enabled
	switch {
	case table.TtlAttribute != "" && table.TtlAttribute != attribute:
		return nil, item.Invalid("TimeToLive is active on a different AttributeName: current AttributeName is " + table.TtlAttribute)
	case enable && table.TtlAttribute != "":
		return nil, item.Invalid("TimeToLive is already enabled")
	case !enable && table.TtlAttribute == "":
		return nil, item.Invalid("TimeToLive is already disabled")
	case !enable:
		attribute = ""
	}
	return &wire.TableUpdate{Name: table.Name, TtlAttribute: &attribute, TtlAttributeWas: &table.TtlAttribute}, nil
}
