package calls

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/sys/wait"
)

const (
	loaders  = 8
	replicas = 3
	// patience bounds the wait for a job.
	patience = 10 * time.Minute
)

// A job works on a whole table, and prints a line for each of its names.
type job struct {
	names string
	run   func(context.Context, *table) error
}

func (r *rig) jobs(t *table) []job {
	if t.index != noIndex {
		return nil
	}
	return []job{{"Scan", r.scan}, {"CreateBackup, RestoreTable", r.backUpAndRestore}, {"import", r.importExport}, {"backfill", r.backfill}}
}

// timeOnce prints how long something takes. Its floor is the time to write and sync so many bytes.
func (r *rig) timeOnce(name string, t *table, written int64, do func() error) error {
	start := time.Now()
	if err := do(); err != nil {
		return err
	}
	took, start := millisecondsSince(start), time.Now()
	err := r.floor.sync(written)
	r.printJob(name, t, took, millisecondsSince(start))
	return err
}

func (r *rig) printJob(name string, t *table, took, floor float64) {
	fmt.Fprintf(r.out, "%-22s %7d %9.0f %9.0f\n", name, t.size, took, floor)
}

func until(ctx context.Context, done func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !wait.For(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func (r *rig) untilActive(ctx context.Context, name string) error {
	return until(ctx, func() (bool, error) {
		out, err := r.plain.store.DescribeTable(ctx, &dynamodb.DescribeTableInput{TableName: &name})
		return err == nil && out.Table.TableStatus == types.TableStatusActive && !slices.ContainsFunc(out.Table.GlobalSecondaryIndexes,
			func(index types.GlobalSecondaryIndexDescription) bool {
				return index.IndexStatus != types.IndexStatusActive
			}), err
	})
}

func (r *rig) create(ctx context.Context, name string, index indexKind) error {
	if _, err := r.plain.store.CreateTable(ctx, definition(name, index)); err != nil {
		return err
	}
	return r.untilActive(ctx, name)
}

func (r *rig) fill(ctx context.Context, t *table) error {
	if err := r.timeOnce("CreateTable/"+string(t.index), t, keyBytes, func() error { return r.create(ctx, t.name, t.index) }); err != nil {
		return err
	}
	err := r.timeOnce("fill/"+string(t.index), t, replicas*t.bytes(), func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(loaders)
		for batch := range slices.Chunk(t.order, min(25, pageBytes/t.size)) {
			group.Go(func() error {
				_, err := t.batchWrite(batch).send(ctx, r.plain.store)
				return err
			})
		}
		return group.Wait()
	})
	if err != nil || t.index != globalIndex {
		return err
	}
	return until(ctx, func() (bool, error) {
		found, _, err := t.read(ctx, r.plain.store, t.name, globalIndex, nil)
		return found == len(t.order), err
	})
}

// read scans a copy of the table or its index, and checks each item. It returns their number, and the milliseconds
// that the calls took. If there is a floor, it is asked for each page too, and its times are returned instead.
func (t *table) read(ctx context.Context, db sdk, name string, index indexKind, floor sdk) (found int, took float64, _ error) {
	in := &dynamodb.ScanInput{TableName: &name, ConsistentRead: aws.Bool(index == noIndex)}
	if index != noIndex {
		in.IndexName = aws.String(string(index))
	}
	for seen := make([]bool, len(t.order)); ; {
		start := time.Now()
		page, err := db.Scan(ctx, in)
		if err == nil && floor != nil {
			start = time.Now()
			_, err = floor.Scan(ctx, in)
		}
		if took += millisecondsSince(start); err != nil {
			return 0, 0, err
		}
		for _, it := range page.Items {
			i := position(it)
			if i < 0 || i >= len(seen) || seen[i] {
				return 0, 0, fmt.Errorf("wrong answer: item %d is one too many", i)
			} else if err := same([]item{it}, []item{t.item(i)}); err != nil {
				return 0, 0, err
			}
			seen[i], found = true, found+1
		}
		if in.ExclusiveStartKey = page.LastEvaluatedKey; in.ExclusiveStartKey == nil {
			return found, took, nil
		}
	}
}

// readAll is read for a copy that must be whole.
func (t *table) readAll(ctx context.Context, db sdk, name string, index indexKind, floor sdk) (took float64, _ error) {
	found, took, err := t.read(ctx, db, name, index, floor)
	if err == nil && found != len(t.order) {
		err = fmt.Errorf("wrong answer: %s has %d items, not %d", name, found, len(t.order))
	}
	return took, err
}

func (r *rig) checkAndDelete(ctx context.Context, t *table, name string) error {
	_, err := t.readAll(ctx, r.plain.store, name, noIndex, nil)
	if err == nil {
		_, err = r.plain.store.DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: &name})
	}
	return err
}

func (r *rig) scan(ctx context.Context, t *table) error {
	r.floor.toSync.Store(0)
	for i, via := range []route{r.plain, r.secure} {
		took, err := t.readAll(ctx, via.store, t.name, noIndex, nil)
		if err != nil {
			return err
		}
		floor, err := t.readAll(ctx, via.recorded, t.name, noIndex, via.floor)
		if err != nil {
			return err
		}
		r.printJob([]string{"Scan", "Scan/TLS"}[i], t, took, floor)
	}
	return nil
}

func (r *rig) backUpAndRestore(ctx context.Context, t *table) error {
	db, name := r.plain.store, t.name+"-restored"
	var arn *string
	err := r.timeOnce("CreateBackup", t, t.bytes(), func() error {
		made, err := db.CreateBackup(ctx, &dynamodb.CreateBackupInput{TableName: &t.name, BackupName: &t.name})
		if err != nil {
			return err
		}
		arn = made.BackupDetails.BackupArn
		return until(ctx, func() (bool, error) {
			out, err := db.DescribeBackup(ctx, &dynamodb.DescribeBackupInput{BackupArn: arn})
			return err == nil && out.BackupDescription.BackupDetails.BackupStatus == types.BackupStatusAvailable, err
		})
	})
	if err != nil {
		return err
	}
	err = r.timeOnce("RestoreTable", t, replicas*t.bytes(), func() error {
		if _, err := db.RestoreTableFromBackup(ctx, &dynamodb.RestoreTableFromBackupInput{BackupArn: arn, TargetTableName: &name}); err != nil {
			return err
		}
		return r.untilActive(ctx, name)
	})
	if err != nil {
		return err
	}
	return r.checkAndDelete(ctx, t, name)
}

func (r *rig) backfill(ctx context.Context, t *table) error {
	indexed := definition(t.name, globalIndex)
	index := indexed.GlobalSecondaryIndexes[0]
	in := &dynamodb.UpdateTableInput{TableName: &t.name, AttributeDefinitions: indexed.AttributeDefinitions, GlobalSecondaryIndexUpdates: []types.GlobalSecondaryIndexUpdate{{
		Create: &types.CreateGlobalSecondaryIndexAction{IndexName: index.IndexName, KeySchema: index.KeySchema, Projection: index.Projection, ProvisionedThroughput: budget},
	}}}
	err := r.timeOnce("backfill", t, replicas*t.bytes(), func() error {
		if _, err := r.plain.store.UpdateTable(ctx, in); err != nil {
			return err
		}
		return r.untilActive(ctx, t.name)
	})
	if err == nil {
		_, err = t.readAll(ctx, r.plain.store, t.name, globalIndex, nil)
	}
	return err
}

func (r *rig) importExport(ctx context.Context, t *table) error {
	name := t.name + "-imported"
	dir := filepath.Join(r.dir, name)
	defer os.RemoveAll(dir)
	like, _ := json.Marshal(map[string]any{"Table": definition(name, noIndex)})
	if err := errors.Join(os.Mkdir(dir, 0o700), t.export(filepath.Join(dir, "items.json.gz")), os.WriteFile(filepath.Join(dir, "table.json"), like, 0o600)); err != nil {
		return err
	}
	err := r.timeOnce("import", t, replicas*t.bytes(), func() error {
		m := r.cluster.Manifest()
		cmd := exec.CommandContext(ctx, r.Binary, "import", name, dir, "--like", "table.json", "--endpoints", m.Endpoints()[0], "--access-key", m.AccessKey)
		cmd.Dir, cmd.Env = dir, []string{"HEATSINK_SECRET_KEY=" + m.SecretKey} // and no more, since an operator's shell may name another cluster
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.checkAndDelete(ctx, t, name)
}

func (t *table) export(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	for i := 0; err == nil && i < len(t.order); i++ {
		err = json.NewEncoder(zipped).Encode(map[string]any{"Item": exported(t.item(t.order[i]))})
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

func exported(it item) map[string]any {
	fields := map[string]any{}
	for name, value := range it {
		switch value := value.(type) {
		case *types.AttributeValueMemberS:
			fields[name] = struct{ S string }{value.Value}
		case *types.AttributeValueMemberN:
			fields[name] = struct{ N string }{value.Value}
		case *types.AttributeValueMemberM:
			fields[name] = struct{ M any }{exported(value.Value)}
		}
	}
	return fields
}
