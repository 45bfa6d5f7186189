#!/usr/bin/env bash
# Regenerates the Go code beside each .proto file under api/. Requires protoc.
set -euo pipefail
cd "$(dirname "$0")/.."
for directory in api/*/v1; do
  connect_options=paths=source_relative
  # The public client takes and returns plain messages.
  if [[ $directory == api/cirrus/v1 ]]; then connect_options+=,simple; fi
  protoc --proto_path=api \
    --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
    --plugin=protoc-gen-connect-go="$(go tool -n protoc-gen-connect-go)" \
    --go_out=api --go_opt=paths=source_relative \
    --connect-go_out=api --connect-go_opt="$connect_options" "$directory"/*.proto
done
