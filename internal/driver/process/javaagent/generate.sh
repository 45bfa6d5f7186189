#!/bin/sh
# Rebuilds agent.jar, which is committed so that building Cirrus needs no JDK.
# An absolute path as the argument replaces the output file.
set -eu
cd "$(dirname "$0")"
class_directory=$(mktemp -d)
trap 'rm -rf "$class_directory"' EXIT
javac --release 11 -d "$class_directory" CirrusWarmup.java
jar --create --file "${1:-agent.jar}" --manifest MANIFEST.MF --date 2000-01-01T00:00:00Z -C "$class_directory" .
