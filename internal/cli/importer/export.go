package importer

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// manifestName is the file in which DynamoDB lists an export's files of items.
const manifestName = "manifest-files.json"

// A file holds items, one to a line, gzipped.
type file struct {
	path string
	size int64
	md5  string // in base 64, as the manifest has it
}

// An Export is a folder of files of items.
type Export struct {
	files []file
	Bytes int64 // as stored
	// Checked is whether there was a manifest, which shows that no file is missing or damaged.
	Checked bool
}

// Open finds the export in or under the folder, and reads it through once to check it.
func Open(dir string) (*Export, error) {
	var manifests, others []string
	export := new(Export)
	err := filepath.WalkDir(filepath.Clean(dir)+"/", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Name() == manifestName:
			manifests = append(manifests, path)
		case strings.HasSuffix(path, ".json.gz"):
			var f file
			f, err = measure(path)
			export.files, export.Bytes = append(export.files, f), export.Bytes+f.size
		case !entry.IsDir():
			others = append(others, path)
		}
		return err
	})
	slices.SortFunc(export.files, func(a, b file) int { return strings.Compare(a.path, b.path) }) // a walk takes day/x before day-2/x
	switch {
	case err != nil:
		return nil, err
	case len(manifests) > 1:
		return nil, fmt.Errorf("%s holds %d exports: name the folder of one, such as %s", dir, len(manifests), filepath.Dir(manifests[0]))
	case len(export.files) == 0:
		return nil, fmt.Errorf("%s holds no .json.gz file: export the whole table, as DynamoDB JSON", dir)
	case len(manifests) == 0:
		return export, checkHoldNoItems(others)
	}
	export.Checked = true
	return export, export.check(manifests[0])
}

// itemsBegin matches the start of a gzipped file, or of a line of an export.
var itemsBegin = regexp.MustCompile(`^\x1f|^\x{feff}?\s*\{\s*"Item"\s*:`)

// mayHoldItems judges a file by its start. What isn't UTF-8 text can't be told from packed or re-encoded items, but file managers' hidden files pass.
func mayHoldItems(name string, start []byte) bool {
	return itemsBegin.Match(start) || !strings.HasPrefix(name, ".") && !strings.HasSuffix(http.DetectContentType(start), "charset=utf-8")
}

// checkHoldNoItems takes the files that an import passes over. With no manifest, nothing else would show that items were left out.
func checkHoldNoItems(paths []string) error {
	for _, path := range paths {
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist): // a link to nothing, such as an editor's lock
			continue
		case err != nil:
			return err
		case info.IsDir():
			return fmt.Errorf("%s is a link to a folder, which an import doesn't follow: put the folder there, or remove the link", path)
		case !info.Mode().IsRegular():
			continue
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		start, err := io.ReadAll(io.LimitReader(f, 512))
		f.Close()
		if err != nil {
			return err
		} else if mayHoldItems(info.Name(), start) {
			return fmt.Errorf("%s may hold items, but only gzipped UTF-8 files that end in .json.gz are read: make it one, or move it out of the folder", path)
		}
	}
	return nil
}

// digest tells the export from others, wherever its folder is.
func (e *Export) digest() string {
	var sums []string
	for _, f := range e.files {
		sums = append(sums, f.md5)
	}
	slices.Sort(sums)
	return fmt.Sprintf("%x", md5.Sum([]byte(strings.Join(sums, " "))))
}

// distinctFiles keeps the last of equal ones, since a checkpoint knows a file by its checksum, and the last line of a key must win.
func (e *Export) distinctFiles() []file {
	last := map[string]string{}
	for _, f := range e.files {
		last[f.md5] = f.path
	}
	return slices.DeleteFunc(slices.Clone(e.files), func(f file) bool { return last[f.md5] != f.path })
}

func measure(path string) (file, error) {
	f, err := os.Open(path)
	if err != nil {
		return file{}, err
	}
	defer f.Close()
	sum := md5.New()
	size, err := io.Copy(sum, f)
	return file{path, size, base64.StdEncoding.EncodeToString(sum.Sum(nil))}, err
}

func (e *Export) check(manifest string) error {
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
	for decoder := json.NewDecoder(lines); ; {
		var listed struct{ DataFileS3Key, MD5Checksum string }
		if err := decoder.Decode(&listed); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s: %w", manifest, err)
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
