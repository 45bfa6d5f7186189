# Memory of an idle TLS connection

## Problem

An idle WebSocket with a TLS client took 14 KB of RSS in router and host, against a target of 4.5 KB.
A `tls.Conn` keeps its handshake buffers and two expanded AES-GCM keys for life, has no way to release
them, and the garbage collector doubles whatever is live.

## Options

| Option | Result |
| --- | --- |
| Kernel TLS | Not built. The test kernel lacks it, and it would only move the keys to memory that RSS does not count |
| Clear the buffers of `tls.Conn` through `unsafe` | Not built. By the sizes of its structures, about 2.6 KB would stay live, which still misses the target |
| Keep `crypto/tls` for the handshake, and protect TLS 1.3 records outside it | Chosen: `730f50a` |

This is protocol code that a library would normally provide, so it is kept small: record framing, alerts and KeyUpdate.
Ciphers and key derivation are Go's. TLS 1.2, FIPS mode and the sessions between nodes stay with `crypto/tls`.

- The traffic secrets come from `Config.KeyLogWriter`, a public interface.
- The read sequence starts at zero, because the handshake may read no record ahead.
- `crypto/tls` has already used the write key for a session ticket, or has not. Assuming either could reuse a nonce after a
  Go upgrade, so the records that it wrote are counted by decrypting them.
- The expanded keys are behind weak pointers. A collection frees them and the next record rebuilds them, which needs no timer or cache.

## Result

`cirrus-bench compare bench/workloads/idle-streams.json`, 8,000 WebSockets, by the method of [170](170-comparing-with-peers.md),
on 18 cores of a shared machine. "Before" is `b888040`. Both hops together:

| | KB of RSS per stream | MB with all streams open |
| --- | --- | --- |
| TLS client, before | 14.4 / 14.3 / 14.3 | 144 / 146 / 141 |
| TLS client, after | 3.1 / 2.9 / 3.2 | 56 / 55 / 57 |
| Plain client | 1.2 / 1.1 / 1.2 | 38 / 39 / 39 |
| HAProxy, TLS client, no TLS between hops | 23.7 / 23.8 / 23.7 | 201 / 202 / 201 |

Our nodes start at about 27 MB, so total growth gives 3.6 KB with TLS and 1.5 KB without. CPU per request did not change
beyond noise ([171](171-http2-on-the-event-loop.md)).

On cores with a load average above 90, handshakes fell behind, and the same benchmark read 15 to 35 KB after the change.
Only the connection limit and the header timeout bound the handshakes in progress.

## Checks

Tests use Go's client with TLS 1.2 and 1.3, with and without tickets and resumption, and OpenSSL with each cipher suite,
padding and both kinds of KeyUpdate. The fuzzer ran for only 8 s (92,000 inputs). Nobody but its author has read the code.
