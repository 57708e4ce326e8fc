package importer

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/data/itemfile"
)

// A file holds items, one to a line, gzipped.
type file struct {
	path string
	size int64
	made time.Time
	md5  string // in base 64, as the manifest has it
}

// An Export is a folder of files of items.
type Export struct {
	files []file
	Bytes int64     // as stored
	Made  time.Time // when its newest file was written
	// Checked is whether there was a manifest, which shows that no file is missing or damaged.
	Checked bool
	summary *summary // if it has one
}

// Open finds the export in or under the folder, and reads it through once to check it.
func Open(dir string) (*Export, error) {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is a file: name the folder that holds the export", dir)
	}
	var homes, others []string
	export := new(Export)
	err := filepath.WalkDir(withManifests(dir)+"/", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case slices.Contains(itemfile.OwnFiles, entry.Name()):
			homes = append(homes, filepath.Dir(path))
		case strings.HasSuffix(path, ".json.gz") && !strings.HasPrefix(entry.Name(), "._"): // macOS leaves such a twin of each file in an archive
			export.files = append(export.files, file{path: path})
		case !entry.IsDir():
			others = append(others, path)
		}
		return err
	})
	if err == nil {
		err = export.measure()
	}
	slices.SortFunc(export.files, func(a, b file) int { return strings.Compare(a.path, b.path) }) // a walk takes day/x before day-2/x
	switch homes = slices.Compact(slices.Sorted(slices.Values(homes))); {
	case err != nil:
	case len(homes) > 1:
		err = fmt.Errorf("%s holds %d exports: name the folder of one, such as %s", dir, len(homes), homes[0])
	case len(homes) == 1:
		export.Checked, err = true, export.checkManifests(homes[0])
	default:
		err = checkHoldNoItems(others)
	}
	if err == nil && len(export.files) == 0 {
		err = fmt.Errorf("%s holds no .json.gz file: export the whole table, as DynamoDB JSON", dir)
	}
	return export, err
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

// digest tells the export from others, wherever its folder is. The files' order counts, since a key's last line wins.
func (e *Export) digest() string {
	sum := sha256.New()
	for _, f := range e.files {
		sum.Write([]byte(f.md5))
	}
	return fmt.Sprintf("export-%x", sum.Sum(nil))
}

func (e *Export) measure() error {
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for i := range e.files {
		reads.Go(e.files[i].measure)
	}
	err := reads.Wait()
	for _, f := range e.files {
		e.Bytes, e.Made = e.Bytes+f.size, later(e.Made, f.made)
	}
	return err
}

func (f *file) measure() error {
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	info, err := stored.Stat()
	if err != nil {
		return err
	}
	f.made = info.ModTime()
	sum := md5.New()
	f.size, err = io.Copy(sum, stored)
	f.md5 = base64.StdEncoding.EncodeToString(sum.Sum(nil))
	return err
}
