#!/bin/bash
export CGO_ENABLED=0; go build -o bin/ ./cmd/cirrus ./bench/cirrus-bench && go build -ldflags=-w -o bin/app/ ./bench/testapp
