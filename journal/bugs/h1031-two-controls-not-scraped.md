# H1031: the sample `prometheus.yml` scraped three control processes of five

**Found by** an independent check. Once another was elected, `HeatsinkControlDown` paged, and the cluster's gauges were gone.

**Cause.** `cluster.env` grew to five, and nothing tied the two files together.

**Fix.** It lists all five, and says why.

**Test.** `TestPrometheusScrapesEveryControlProcess`
