#!/usr/bin/env bash
# Regenerates the Go code beside each .proto file under api/. Requires protoc.
set -euo pipefail
cd "$(dirname "$0")/.."
find api -name '*.proto' -print0 | sort -z | xargs -0 protoc --proto_path=api \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-connect-go="$(go tool -n protoc-gen-connect-go)" \
  --go_out=api --go_opt=paths=source_relative \
  --connect-go_out=api --connect-go_opt=paths=source_relative
