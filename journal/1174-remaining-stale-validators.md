# 1174: 304 on an existing connection, and for an added file

The `validators` tester found six cases that [778](778-stale-validators.md) missed. That file lists the four that stay open. The other two need a constant build time.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A superseded revision answered 304 on an existing connection | Its dates were in its `TrafficTarget` | It uses the dates of the current targets, which inherit those of the primary revision | `TestSupersededRevisionKeepsAmbiguousDates` |
| A deploy only added a page for which clients had the `index.html` fallback | Only paths of the cached manifest were compared | An added file's time counts if a cached file has it | `TestListAmbiguousDates` |

## Not attempted

Comparing every retained revision at each deploy would cover a restored path, but multiplies the work of ordinary deploys, and a timeout makes every past date ambiguous. No retained manifest shows the other three cases.

## Cost

Fewer 304s for files that share their time with an added file.
