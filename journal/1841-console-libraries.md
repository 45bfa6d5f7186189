# 1841: The console's libraries

## Problem

The console built its pages with a hand-written element builder, and replaced a whole table when one cell changed.
That lost the focus and typed text, so it could have no forms. Its one chart was a hand-written SVG of at least 700 pixels.

## Options

The console must stay embedded, need no build step for `go install`, and keep a content security policy without inline scripts.
Sizes are those of the packages' minified files.

| Rendering | Size | Result |
| --- | --- | --- |
| Preact 11.3, its hooks and htm | 17 KB | The hooks import the bare name `preact`, which needs an inline import map, an edit or a bundler |
| lit-html 3.3, with `repeat` and `keyed` | 11 KB | Chosen. Its files import each other by relative paths, so they are embedded unchanged, and the type check compares them with `package.json` |

Charts use uPlot 1.6, of 51 KB. No other chart library was tried. The directory is `lib` and not `vendor`, which Go omits from a module's archive.

## What the screenshots and the browser showed

- Counts were lines at first. A canary's 99 errors hid the other revision's 98 successes, and series of zero drew a red baseline. They are stacked bars now.
- I had assumed that the API omits empty values, as protobuf's JSON does by default. It does not, so a healthy service showed "No leases on the other hosts".
- The sign-in field kept a rejected token, because the library now keeps the element.

## Stale data

The earlier console emptied the page when a call failed, which also lost the scroll position. Now the last data stays,
dimmed, under a message with its time. The state becomes `unknown`, and nothing claims that the service uses no memory.
A definite error, such as a deleted service, still removes the data.
