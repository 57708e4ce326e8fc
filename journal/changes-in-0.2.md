# The changes in 0.2

The [changelog](../CHANGELOG.md#020) has the gist.

## New

- Partitions that were split for heat [merge again](../docs/reference.md#splits-and-merges) once they have cooled: `--merge-after`, `MergePartitions`.
- [Shared reads](../docs/reference.md#shared-reads) let one key's readers pass the ceiling: the tag `heatsink:share-reads`.
- [Backups](../docs/backups.md) to a folder or an S3-compatible store, and [`heatsink import`](../docs/migration.md) for DynamoDB's exports.
- Each role has [its own certificate and rights](../docs/security.md#roles-and-certificates). Certificates [rotate](../docs/security.md#rotating-certificates) while the cluster serves.
- [Limits](../docs/security.md#limits-of-a-key) on an access key's tables, partitions and budget, and an [audit log](../docs/security.md#the-audit-log).
- `heatsink status` and the console say [what is hurting now](../docs/operations.md#finding-the-trouble), and `heatsink history` what was, for a day. Metrics for the busiest tables, and a Grafana dashboard.
- `heatsink hot-keys` and the console name the limit behind each refusal. With control down, `heatsink status` says within 3 s what the router and the nodes know.
- `heatsink version`, and each member's version in `status`.
- `X-Heatsink-Timing` shows [where a request's time went](../docs/reference.md#where-a-requests-time-went).
- [Static binaries, a container image and a Kubernetes example](../docs/operations.md#containers-and-kubernetes). Only the first has been run.

## Changed

- A write is priced by the largest of its item before, its item after and its own request, also when it fails.
- A hot key's request that can't be served is [refused at once](../docs/fairness.md), so that it holds no client's connection.
- A process that is restarted on the same running machine counts at once, by [a mark in `/dev/shm`](../docs/runbooks/power-cut.md).
  After a power cut, `heatsink trust-disks` ends every wait for a peer that is down.
- `status --check` also fails for a control process or a router that is down.
- Writes are evaluated at the leader, and the log holds their effects.
- A request ID in a header that wasn't signed never overrides one that was.
- `heatsink torture` is now `heatsink-lab torture`.
