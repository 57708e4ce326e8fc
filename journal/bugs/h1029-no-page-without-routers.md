# H1029: nobody was paged while every router was down

**Found by** an independent check. 826 of 826 requests failed in seven minutes, and only two tickets were raised.

**Cause.** `HeatsinkRequestsFailing` divides the routers' own counters, so it has no value without them.

**Fix.** `HeatsinkRoutersDown` goes by control's count of routers that are up. If control is down too, `HeatsinkControlDown` pages.

**Test.** `HeatsinkRoutersDown fires`, in `deploy/prometheus/alerts_test.yml`.
