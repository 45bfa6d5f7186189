# 523: The idle timeout canceled a stream that was being read

The `connectors` tester read one small message a second with grpc-js, and got `CANCELLED` after 617 s.

## Cause

An ended response was reset after the idle timeout without a DATA frame, but a client sends no WINDOW_UPDATE until it has consumed half of its window.

## Fix

The timeout is 24 h, and entry 506 bounds the memory. That alone was not enough: the idle connection's GOAWAY then cut the last window, as in entry 522. A closing connection of either protocol also waits for as long as its client acknowledges output.

## Test

`TestSlowGRPCReaderOutlastsTheIdleTimeout`. It replaces a test that asserted the reset.

## Cost

A stalled client keeps its connection longer.
