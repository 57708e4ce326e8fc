package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"heatsink/internal/data/itemfile"
)

type summary struct {
	ItemCount                *int64
	ExportType, OutputFormat string
}

// withManifests returns the whole export's folder if it is given that of its data, whose files alone can't show that all are there.
func withManifests(dir string) string {
	above := filepath.Join(dir, "..")
	hasOwnFile := slices.ContainsFunc(itemfile.OwnFiles, func(name string) bool {
		_, err := os.Stat(filepath.Join(above, name))
		return err == nil
	})
	if whole, err := filepath.Abs(dir); err == nil && filepath.Base(whole) == "data" && hasOwnFile {
		return above
	}
	return filepath.Clean(dir)
}

func (e *Export) checkManifests(dir string) error {
	var s summary
	switch err := readJSON(filepath.Join(dir, itemfile.SummaryName), &s); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case cmp.Or(s.ExportType, "FULL_EXPORT") != "FULL_EXPORT":
		return fmt.Errorf("%s says that this is an %s: only a full export can be imported", itemfile.SummaryName, s.ExportType)
	case cmp.Or(s.OutputFormat, "DYNAMODB_JSON") != "DYNAMODB_JSON":
		return fmt.Errorf("%s says that the export's format is %s: export the table as DYNAMODB_JSON", itemfile.SummaryName, s.OutputFormat)
	default:
		e.summary = &s
	}
	err := e.checkFiles(filepath.Join(dir, itemfile.ManifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has no %s, so the export was unfinished, or only part of it was copied. "+
			`Wait until "aws dynamodb describe-export" says COMPLETED, and copy it again`, dir, itemfile.ManifestName)
	}
	return err
}

// checkCounts compares the items with the summary. A table has each key once, so repeats in its export mean that the keys were given wrongly.
func (e *Export) checkCounts(c contents) error {
	switch {
	case c.items == 0 && !e.Checked:
		return errors.New("the export's files hold no items, and it has no manifest to show that its table was empty")
	case e.summary == nil:
	case e.summary.ItemCount != nil && *e.summary.ItemCount != c.items:
		return fmt.Errorf("%s counts %d items, but the files hold %d: copy the export again", itemfile.SummaryName, *e.summary.ItemCount, c.items)
	case c.replaced.count > 0:
		return fmt.Errorf("%d of the export's %d items have the key of another, and would be lost: give the keys that its table has. Is there a sort key?", c.replaced.count, c.items)
	}
	return nil
}

func (e *Export) checkFiles(manifest string) error {
	unlisted := map[string]string{}
	for _, f := range e.files {
		name := filepath.Base(f.path)
		if _, twice := unlisted[name]; twice {
			return fmt.Errorf("%s has the name of another file, so one of them isn't part of this export", f.path)
		}
		unlisted[name] = f.md5
	}
	lines, err := os.Open(manifest)
	if err != nil {
		return err
	}
	defer lines.Close()
	for decoder := json.NewDecoder(itemfile.AsText(lines)); ; {
		var listed itemfile.ListedFile
		if err := decoder.Decode(&listed); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s can't be read as JSON: %w", manifest, err)
		}
		name := path.Base(listed.DataFileS3Key)
		if sum, found := unlisted[name]; !found || sum != listed.MD5Checksum {
			return fmt.Errorf("%s is missing, or doesn't match its checksum in %s: copy the export again", name, manifest)
		}
		delete(unlisted, name)
	}
	for name := range unlisted {
		return fmt.Errorf("%s is not listed in %s, so it isn't part of this export", name, manifest)
	}
	return nil
}
