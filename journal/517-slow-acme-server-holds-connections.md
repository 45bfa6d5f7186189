# 517: A slow ACME server held client connections for minutes

Suspected in a reading of the code.

## Cause

A handshake waited for as long as certmagic's order, up to 180 s.

## Fix

The handshake fails after 45 s, and the order continues.

## Test

`TestSlowOrderOutlivesItsHandshake`

## Cost

One more goroutine during a handshake for an ACME domain.
