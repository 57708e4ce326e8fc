package request

import (
	"fmt"
	"slices"
	"strings"

	"heatsink/internal/data/item"
)

// violations collects broken constraints, which DynamoDB reports together.
type violations []string

// maxViolations is more than an error has room to show.
const maxViolations = 100

func (v violations) err() error {
	switch len(v) {
	case 0:
		return nil
	case 1:
		return item.Invalid("1 validation error detected: " + v[0])
	}
	return item.Invalidf("%d validation errors detected: %s", len(v), strings.Join(v, "; "))
}

// note takes the value as it is to be shown, if at all.
func (v *violations) note(shown, path, constraint string) {
	if len(*v) < maxViolations {
		*v = append(*v, fmt.Sprintf("Value %sat '%s' failed to satisfy constraint: %s", shown, path, constraint))
	}
}

// add notes that a parameter's value is not what it must be.
func (v *violations) add(param string, value any, must string) {
	const maxShown = 1 << 10
	text, isText := value.(string)
	if !isText {
		text = fmt.Sprint(value)
	}
	v.note("'"+text[:min(len(text), maxShown)]+"' ", lowerFirst(param), "Member must "+must)
}

func (v *violations) missing(param string) {
	v.note("null ", lowerFirst(param), "Member must not be null")
}

func (v *violations) enum(param, value string, choices []string) int {
	i := slices.Index(choices, value)
	if i < 0 {
		v.add(param, value, "satisfy enum value set: ["+strings.Join(choices, ", ")+"]")
	}
	return i
}

func (v *violations) length(param string, value any, length, least, most int) {
	if length < least {
		v.add(param, value, fmt.Sprint("have length greater than or equal to ", least))
	} else if length > most {
		v.add(param, value, fmt.Sprint("have length less than or equal to ", most))
	}
}

func (v *violations) between(param string, value, least, most int64) {
	if value < least {
		v.add(param, value, fmt.Sprint("have value greater than or equal to ", least))
	} else if value > most {
		v.add(param, value, fmt.Sprint("have value less than or equal to ", most))
	}
}

func lowerFirst(name string) string { return strings.ToLower(name[:1]) + name[1:] }

// DynamoDB's limits on a name.
const (
	minTableName = 3
	maxName      = 255 // of a table, or of an attribute that a table's settings name
)

// ARNPrefix and a table's name make its ARN. Requests may name any region and account.
const ARNPrefix = "arn:aws:dynamodb:local:000000000000:table/"

// nameInARN returns the table that an ARN names.
func nameInARN(arn string) (name string, ok bool) {
	if !strings.HasPrefix(arn, "arn:") {
		return "", false
	}
	_, name, ok = strings.Cut(arn, ":table/")
	return name, ok
}

// tableName checks a table's name, or finds it in an ARN. What it returns needs no escaping in JSON.
func tableName(name string) (string, error) {
	if inARN, ok := nameInARN(name); ok {
		name = inARN
	}
	var broken violations
	if name == "" { // DynamoDB words this by the limits of a name or an ARN
		broken.length("TableName", name, 0, 1, maxName)
	} else {
		broken.tableName("TableName", name)
	}
	return name, broken.err()
}

// checkTableName is for where an ARN won't do.
func checkTableName(name string) error {
	var broken violations
	broken.tableName("TableName", name)
	return broken.err()
}

func (v *violations) tableName(param, name string) {
	foreign := func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || c == '_' || c == '.' || c == '-')
	}
	if strings.ContainsFunc(name, foreign) {
		v.add(param, name, "satisfy regular expression pattern: [a-zA-Z0-9_.-]+")
	}
	if len(name) < minTableName || len(name) > maxName {
		v.length(param, name, len(name), minTableName, maxName)
	}
}
