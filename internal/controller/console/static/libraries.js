// The embedded libraries, from copy-libraries.sh. libraries.d.ts has their types.

export { html, nothing, render } from "./lib/lit-html/lit-html.js";
export { keyed } from "./lib/lit-html/directives/keyed.js";
export { repeat } from "./lib/lit-html/directives/repeat.js";
// uPlot's only minified build is a classic script, which index.html loads.
export const uPlot = globalThis.uPlot;
