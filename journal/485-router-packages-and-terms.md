# 485: The router's shared code, and three terms

The dispatcher's tests need the whole data path, whose fixture was private to `ingress`. It is now `routertest`. That package imports `ingress`
and `dispatch`, so their tests are external test packages. No assertion changed.

The two HTTP servers share `httpserver`: the configuration, a worker per loop, idle connections and draining. It is generic over the connection
type, so the request path has no new interface call. Each server keeps its own `linger.Closer`, whose timeouts differ.

The forwarder was not split further. The pool dials and closes `appConn` and uses its worker's state, so the argument of 482 holds for it too.

| Term | Its meaning | Renamed uses |
| --- | --- | --- |
| Probe | A request or read that tests whether its target responds | The gate's `Probe` is `DemandSample`; `probeFeatures` is `detectFeatures` |
| Saturation | A service is at its cap | A lack of CPU is overload |
| Shed | Refuse requests under overload | Moving shards |

The sandbox's `keeper` process is the slot parent. "Holder" was taken by grants.
