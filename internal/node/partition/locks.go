package partition

import (
	"bytes"
	"encoding/binary"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
	"heatsink/internal/sys/level"
)

// An unfinished transaction leaves two kinds of record: a lock on each item that it has prepared, and a commitment at its anchor.
// Both are filed under their hash, and a leader keeps a copy of them in memory. See journal/transactions.md.
const kindCommitment, kindLock = 'c', 'l'

func lockPlace(table, hash uint64, key []byte) []byte {
	return append(append(store.Transactions.Key(table, hash), kindLock), key...)
}

func commitmentPlace(table, hash, attempt uint64) []byte {
	return binary.BigEndian.AppendUint64(append(store.Transactions.Key(table, hash), kindCommitment), attempt)
}

// applyStep does what one item's command has to do for a transaction, besides changing the item.
func applyStep(w store.Writer, st *wire.PartitionState, cmd *wire.WriteCommand) {
	table := st.Desc.Table
	if cmd.Unlock {
		w.Delete(lockPlace(table, cmd.Hash, cmd.Key))
	}
	if cmd.Lock != nil {
		raiseEpoch(st, 0)
		w.Set(lockPlace(table, cmd.Hash, cmd.Key), marshal(cmd.Lock))
	}
	for _, c := range cmd.Commitments {
		raiseEpoch(st, 0)
		w.Set(commitmentPlace(table, cmd.Hash, c.Attempt), marshal(c))
	}
}

// CommitmentOf returns the commitment that an attempt has left at a hash, or nil. One that any replica has applied is final.
func CommitmentOf(disk store.Reader, table, hash, attempt uint64) *wire.Commitment {
	stored, found := disk.Get(commitmentPlace(table, hash, attempt))
	if !found {
		return nil
	}
	made := new(wire.Commitment)
	invariant.Hold(level.Unmarshal(stored, made) == nil, "a commitment can be read")
	return made
}

// Changes reports whether a lock would change its item. One that only reads or checks leaves it the same whatever its outcome.
func Changes(lock *wire.Lock) bool { return preparedIn(lock).Change != nil }

// ForgetOutcomes notes that the state may lack the commitments of any attempt so far. Epochs rise by one at a time, so a date
// in milliseconds is above all of theirs. The fence stays, since the decisions that are still in the log must take effect.
func ForgetOutcomes(st *wire.PartitionState, dateMs int64) {
	epoch := max(uint64(dateMs), st.Transactions.GetEpoch()+1)
	st.Transactions = &wire.TransactionState{Epoch: epoch, SalvagedIn: epoch}
}

// raiseEpoch also notes that the partition has had a part in transactions.
func raiseEpoch(st *wire.PartitionState, epoch uint64) {
	if st.Transactions == nil {
		st.Transactions = new(wire.TransactionState)
	}
	if epoch > st.Transactions.Epoch {
		st.Transactions.Epoch = epoch
		st.Fence++ // a decision may have been evaluated that is now void
	}
}

func applyTransactions(w store.Writer, st *wire.PartitionState, cmd *wire.TransactionCommand) (took bool) {
	if cmd.Generation != st.Desc.Generation {
		return false
	}
	raiseEpoch(st, cmd.Epoch)
	for i, hash := range cmd.Hashes {
		w.Delete(commitmentPlace(st.Desc.Table, hash, cmd.Attempts[i]))
	}
	return true
}

// Unfinished returns commands that would make the partition's locks and commitments again, one for each.
func Unfinished(disk store.Reader, st *wire.PartitionState) (commands []*wire.WriteCommand) {
	if st.Transactions == nil {
		return nil
	}
	disk.Scan(familySpan(store.Transactions, st.Desc), false, func(key, value []byte) bool {
		cmd := &wire.WriteCommand{Hash: place(key).hash()}
		var err error
		if key[placePrefix] == kindLock {
			cmd.Key, cmd.Lock = bytes.Clone(key[placePrefix+1:]), new(wire.Lock)
			err = level.Unmarshal(value, cmd.Lock)
		} else {
			cmd.Commitments = []*wire.Commitment{{}}
			err = level.Unmarshal(value, cmd.Commitments[0])
		}
		if err != nil {
			panic(err) // only a bug or a damaged disk can cause it
		}
		commands = append(commands, cmd)
		return true
	})
	return commands
}
