package backups

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"heatsink/internal/backup/bucket"
	"heatsink/internal/data/itemfile"
	"heatsink/internal/rpc/wire"
)

// maxImportedFiles is DynamoDB's limit.
const maxImportedFiles = 50_000

// filesToImport lists, in the order of their names, the objects that have the prefix.
// It passes over an export's own files, and over the hidden files and folders in which tools keep stale copies.
func filesToImport(ctx context.Context, place Place, t *wire.Transfer) (*wire.TransferPart, error) {
	named := strings.LastIndex(t.Prefix, "/") + 1 // folders that the prefix names may be hidden
	sizes, err := place.Find(ctx, t.Prefix, func(key string) bool {
		return strings.HasPrefix(key, t.Prefix) && !slices.Contains(itemfile.OwnFiles, path.Base(key)) && !strings.Contains("/"+key[named:], "/.")
	}, maxImportedFiles)
	switch {
	case errors.Is(err, bucket.ErrNotAFile), errors.Is(err, bucket.ErrBadName):
		return nil, failure{unreadable, err.Error()}
	case err != nil:
		return nil, err
	case len(sizes) == 0:
		return nil, failure{"S3NoSuchKey", fmt.Sprintf("no object in %s has the prefix %q", t.Bucket, t.Prefix)}
	case len(sizes) > maxImportedFiles:
		return nil, failure{"LimitExceededException", fmt.Sprintf("over %d objects have the prefix, which is the most that an import may have", maxImportedFiles)}
	}
	list, exports := new(wire.TransferPart), map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		list.Files = append(list.Files, &wire.TransferPart_File{Key: key, Size: sizes[key]})
		for folder := path.Dir(key); path.Dir(folder) != folder; folder = path.Dir(folder) {
			// Above the prefix only DynamoDB's own layout is looked into, since the cluster may have no right to read anything else there.
			if export := path.Dir(folder); path.Base(folder) == "data" && (strings.HasPrefix(folder+"/", t.Prefix) || path.Base(path.Dir(export)) == wire.ExportsFolder) {
				exports[export] = true
			}
		}
	}
	for _, folder := range slices.Sorted(maps.Keys(exports)) {
		if err := checkAgainstManifest(ctx, place, folder, t.Prefix, filesUnder(list.Files, folder)); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// filesUnder takes files that are sorted by name.
func filesUnder(files []*wire.TransferPart_File, folder string) []*wire.TransferPart_File {
	if folder == "." {
		return files
	}
	position := func(key string) int {
		i, _ := slices.BinarySearchFunc(files, key, func(f *wire.TransferPart_File, key string) int { return cmp.Compare(f.Key, key) })
		return i
	}
	return files[position(folder+"/"):position(folder+string('/'+1))]
}

// checkAgainstManifest takes all the files of an import that are in an export's folder, however deep. It gives them their checksums,
// and sees that they are just the manifest's files that have the prefix. A folder that was made by hand has no manifest.
func checkAgainstManifest(ctx context.Context, place Place, folder, prefix string, files []*wire.TransferPart_File) error {
	name := path.Join(folder, itemfile.ManifestName)
	text, err := place.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		for _, own := range itemfile.OwnFiles {
			if _, err := place.Get(ctx, path.Join(folder, own)); !errors.Is(err, fs.ErrNotExist) {
				return cmp.Or[error](err, failure{unreadable, name + " is missing, so the export was unfinished, or only part of it was copied"})
			}
		}
		return nil
	} else if err != nil {
		return err
	}
	unlisted := map[string]*wire.TransferPart_File{}
	for _, file := range files {
		unlisted[file.Key] = file
	}
	for lines := json.NewDecoder(itemfile.AsText(bytes.NewReader(text))); ; {
		var listed itemfile.ListedFile
		err := lines.Decode(&listed)
		if err == io.EOF {
			break
		}
		sum, sumErr := base64.StdEncoding.DecodeString(listed.MD5Checksum)
		key := path.Join(folder, "data", path.Base(listed.DataFileS3Key)) // the export may have been moved
		if err := cmp.Or(err, sumErr); err != nil {
			return failure{unreadable, fmt.Sprintf("%s can't be read: %v", name, err)}
		} else if file := unlisted[key]; file != nil {
			file.Md5 = sum
			delete(unlisted, key)
		} else if strings.HasPrefix(key, prefix) {
			return failure{unreadable, fmt.Sprintf("%s lists %q, which is missing", name, listed.DataFileS3Key)}
		}
	}
	if len(unlisted) > 0 {
		return failure{unreadable, fmt.Sprintf("%s is not listed in %s, so it isn't part of that export", slices.Min(slices.Collect(maps.Keys(unlisted))), name)}
	}
	return nil
}
