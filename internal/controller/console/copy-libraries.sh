#!/usr/bin/env bash
# Usage: copy-libraries.sh [OUTPUT_DIRECTORY]
# Copies the console's libraries, unchanged, from the versions in package.json. Run npm ci first.
set -euo pipefail
cd "$(dirname "$0")"
output_directory=$(realpath -m "${1:-static/lib}")
rm -rf "$output_directory"
mkdir -p "$output_directory"
cd ../../../node_modules
cp --parents -t "$output_directory" lit-html/{LICENSE,lit-html.js,directive.js,directive-helpers.js,directives/{keyed,repeat}.js} \
  uplot/{LICENSE,dist/uPlot.iife.min.js,dist/uPlot.min.css}
