package backups

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/rpc/wire"
)

// refounded is started from a copy of the catalog, and ships to the same store under a line of its own.
func (c shippingCluster) refounded() shippingCluster {
	twin := shippingCluster{cluster: newCluster(c.T), bucket: c.bucket, agent: &shippingAgent{store: c.agent.store, clocks: newAgentClocks(1)}}
	twin.store, twin.agents, twin.catalog, twin.calls = c.store, twin.agent, maps.Clone(c.catalog), c.calls+1000
	for key, value := range twin.catalog {
		if record := new(wire.ShippingRecord); key == "shipping" && record.UnmarshalVT(value) == nil {
			record.Founding++
			twin.catalog[key], _ = record.MarshalVT()
		}
	}
	twin.seed = c.seed + 1
	return twin
}

// D1024.
func TestANamedClusterGivesOnlyWhatItShippedItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		var original uint64
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			original = s.Manifest().Line
		})
		stopped := time.Now().Unix()
		c.refounded().shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			find := func(line uint64, at int64) (*wire.Backup, error) {
				return s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Line: line, AtS: at, Latest: at == 0})
			}
			_, err := find(0, stopped+120)
			c.check(err)
			if found, err := find(original, stopped+120); status.Code(err) != codes.OutOfRange {
				t.Errorf("for a second that only the copy has shipped, the original gave %v, %v", found, err)
			}
			if found, err := find(original, 0); err != nil || found.Point.Line != original || found.Point.AtS > stopped {
				t.Errorf("the original stopped in second %d, and its latest is %v, %v", stopped, found, err)
			}
			list, err := s.m.Pasts.ListTimelines(t.Context(), &wire.TimelinesRequest{Line: original})
			if err != nil || len(list.Timelines) != 1 || list.Timelines[0].Line != original {
				t.Errorf("the original's timelines are %v, %v", list, err)
			}
		})
	})
}

// D1025.
func TestAClusterNamesTheEarlierIDsThatItNeedsAndNoticesTheirFilesGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		var before *wire.ShippingManifest
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			before = s.Manifest()
		})
		c.refounded().shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			list, err := s.m.Pasts.ListTimelines(t.Context(), new(wire.TimelinesRequest))
			c.check(err)
			if len(list.Clusters) != 1 || !slices.Equal(list.Clusters[0].Needs, []uint64{before.Line}) || len(s.HeldUp()) > 0 {
				t.Fatalf("the clusters are %v, and it is held up by %q", list.Clusters, s.HeldUp())
			}
			folder, saved := "data/"+shipped.OpenWindow(before.Tables[0]).Newest.Id, map[string][]byte{}
			files, _ := c.bucket.List(t.Context(), folder)
			for name := range files {
				saved[name], _ = c.bucket.Get(t.Context(), name)
			}
			c.check(c.store.DeleteFolder(t.Context(), folder))

			time.Sleep(6 * time.Minute)
			if problems := s.HeldUp(); len(problems) != 1 || !strings.Contains(problems[0], folder) {
				t.Errorf("without %s, it is held up by %q", folder, problems)
			}
			if _, err := s.m.restorable(t.Context(), &wire.RestoreRequest{Point: &wire.RestorePoint{Table: "players", Latest: true}}); err != nil {
				t.Errorf("the table has not been copied again: %v", err)
			}
			for name, data := range saved {
				c.check(c.bucket.Put(t.Context(), name, data))
			}
			if time.Sleep(2 * time.Minute); len(s.HeldUp()) > 0 {
				t.Errorf("with the files back, it is held up by %q", s.HeldUp())
			}
		})
	})
}

// D1026.
func TestAClientTokenBelongsToOneCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		export := func(c shippingCluster, s *Shipper, token string) string {
			time.Sleep(5 * time.Minute)
			started, err := s.m.Transfers.Start(t.Context(), c.origin(), &wire.TransferRequest{Transfer: &wire.Transfer{Table: "players", Bucket: "out", ClientToken: token}})
			c.check(err)
			if ended := c.exportAfter(s, started, 3*time.Minute); ended.Status != wire.Transfer_COMPLETED {
				t.Fatalf("the export is %v", ended)
			}
			return started.Id
		}
		c := newShippingCluster(t)
		var early string
		c.shipping(time.Minute, func(s *Shipper) { early = export(c, s, "early") })
		twin := c.refounded()
		twin.shipping(time.Minute, func(s *Shipper) {
			if again := export(twin, s, "early"); again != early {
				t.Errorf("after a power cut, a token began export %s as well as %s", again, early)
			}
			var originals string
			c.shipping(time.Minute, func(s *Shipper) { originals = export(c, s, "nightly") })
			if own := export(twin, s, "nightly"); own == originals || export(twin, s, "nightly") != own {
				t.Errorf("the original's export is %s, and its copy's %s", originals, own)
			}

			theirs := &wire.Transfer{Kind: wire.Transfer_IMPORT, Id: originals, Table: "prices", TableId: 77, ClientToken: "nightly", Status: wire.Transfer_COMPLETED}
			c.check(c.store.PutTransfer(t.Context(), theirs))
			started, err := s.m.Transfers.Start(t.Context(), twin.origin(), &wire.TransferRequest{
				Transfer: &wire.Transfer{Kind: wire.Transfer_IMPORT, Table: "prices", Bucket: "out", ClientToken: "nightly"},
				Table:    &wire.Table{Name: "prices", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1}},
			})
			if err != nil || started.Id == theirs.Id {
				t.Errorf("beside another cluster's import, it began %v, %v", started, err)
			}
		})
	})
}

// D1103.
func TestACopyInheritsNothingThatTheOriginalShippedAfterItWasMade(t *testing.T) {
	for _, full := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			var copied *wire.ShippingManifest
			c.shipping(time.Minute, func(s *Shipper) {
				time.Sleep(5*time.Minute + time.Second)
				copied = s.Manifest()
			})
			clone := c.refounded()
			copiedUs := shipped.OpenWindow(copied.Tables[0]).ToUs
			clone.agent.marks = []*wire.ShippingState_Mark{{Line: copied.Line, Round: copied.Round, ClockUs: copiedUs}}
			c.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
			c.bucket.Refuse = func(string, bool) bool { return full }
			clone.shipping(time.Minute, func(s *Shipper) {
				for _, when := range []string{"at once", "later"} {
					for offset, want := range map[int64]codes.Code{0: codes.OK, 120: codes.OutOfRange} {
						_, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", AtS: int64(copiedUs/1e6) + offset})
						if status.Code(err) != want {
							t.Errorf("%s, %d s after the copy, with a full store %v: %v", when, offset, full, err)
						}
					}
					time.Sleep(5 * time.Minute)
				}
				if !full {
					_, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Line: copied.Line, AtS: int64(copiedUs/1e6) + 120})
					c.check(err)
				}
			})
		})
	}
}

// H1102.
func TestAFoundingKeepsItsPastWhileTheStoreRefusesWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
		at, next := time.Now().Unix()-120, c.refounded()
		for _, full := range []bool{true, true, false} {
			c.bucket.Refuse = func(string, bool) bool { return full }
			next.shipping(time.Minute, func(s *Shipper) {
				time.Sleep(5 * time.Minute)
				if _, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", AtS: at}); err != nil {
					t.Errorf("with a full store %v: %v", full, err)
				}
			})
		}
	})
}

// D1243.
func TestNoClusterIsListedUnlessAllCanBe(t *testing.T) {
	for _, trouble := range []string{"damage", "no mount"} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			c.shipping(time.Minute, func(s *Shipper) {
				time.Sleep(5*time.Minute + time.Second)
				if trouble == "damage" {
					c.check(c.bucket.Put(t.Context(), "history/manifests/0000000000000007-000000000001", []byte("junk")))
				} else {
					files, err := c.bucket.List(t.Context(), "history/manifests")
					c.check(err)
					for _, name := range append(slices.Collect(maps.Keys(files)), "USED") {
						c.check(c.bucket.Delete(t.Context(), name))
					}
				}
				list, err := s.m.Pasts.ListTimelines(t.Context(), new(wire.TimelinesRequest))
				if err != nil || len(list.Timelines) != 1 || len(list.Clusters) > 0 {
					t.Errorf("with %s, the list is %v, %v", trouble, list, err)
				}
			})
		})
	}
}

// D1244.
func TestACopyThatStartsAfterTheOriginalIsLostDoesNotHideIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		var copied *wire.ShippingManifest
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5*time.Minute + time.Second)
			copied = s.Manifest()
		})
		clone := c.refounded()
		clone.agent.marks = []*wire.ShippingState_Mark{{Line: copied.Line, Round: copied.Round, ClockUs: shipped.OpenWindow(copied.Tables[0]).ToUs}}
		c.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
		clone.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			if list, err := s.m.Pasts.ListTimelines(t.Context(), new(wire.TimelinesRequest)); err != nil || len(list.Clusters) != 2 {
				t.Errorf("the copy lists %v, %v", list, err)
			}
		})
		heads, err := c.agent.store.Heads(t.Context())
		c.check(err)
		if !slices.ContainsFunc(heads, func(m *wire.ShippingManifest) bool { return m.Line == copied.Line }) {
			t.Error("the original is not among the store's clusters")
		}
	})
}

// D1244. A line that began now would take all of the last one's past for its own.
func TestNoLineBeginsBeforeAPartitionCanBeAskedForItsMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
		clone := c.refounded()
		for key, value := range clone.catalog { // these nodes answer no inquiries, so the table stays in doubt
			if record := new(wire.TableRecord); strings.HasPrefix(key, "table/") && record.UnmarshalVT(value) == nil {
				record.CurrentFounding++
				clone.catalog[key], _ = record.MarshalVT()
			}
		}
		clone.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
		if lines, err := c.agent.store.Rounds(t.Context()); err != nil || len(lines) != 1 {
			t.Errorf("the lines are %v, %v", lines, err)
		}
	})
}

// D1246.
func TestADeletedTableWithoutRecoveryIsNotRestoredFromAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		staging, production := newShippingCluster(t), shippingCluster{cluster: newCluster(t)}
		production.store, production.agent = staging.store, &shippingAgent{store: staging.agent.store, clocks: newAgentClocks(1)}
		production.agents = production.agent
		staging.shipping(time.Minute, func(*Shipper) { time.Sleep(5 * time.Minute) })
		at := time.Now().Unix() - 120
		production.shipping(time.Minute, func(s *Shipper) {
			production.delete(s)
			time.Sleep(time.Minute)
			if _, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", AtS: at}); status.Code(err) != codes.InvalidArgument {
				t.Errorf("with no cluster named: %v", err)
			}
			list, err := s.m.Pasts.ListTimelines(t.Context(), new(wire.TimelinesRequest))
			if err != nil || len(list.Timelines) != 1 || !list.Timelines[0].DeletedHere {
				t.Fatalf("the timelines are %v, %v", list, err)
			}
			_, err = s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", AtS: at, Line: list.Timelines[0].Line})
			production.check(err)
		})
	})
}
