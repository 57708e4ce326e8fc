# F81: an election after a one-way cut can take over 1.5 s

**Found by** seed 22 of the simulation, once the fix of F61 had reshuffled it.

**How it showed.** A leader stopped hearing its peers, and its partition had no leader for 1.7 s.

**Cause**, from the trace. The deaf leader gave up one follower 0.6 s later than the other, and went on sending to it meanwhile. That follower had the longer log, and campaigned half a second after it saw the silence, probably once its grant had run out.

**It is open.** No fix has been tried. A later change to admission reshuffled that seed, so it shows the bug only at `14935c81`. Seed 5196 has the same trace at `27c4f313`, and the fix of D52's remainder reshuffled that.
