#!/usr/bin/env bash
# Regenerates this package. It needs protoc, and these on PATH or in GOPATH/bin:
#   go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
#   go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
#   go install github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.0
set -euo pipefail
cd "$(dirname "$0")"
PATH="$PATH:$(go env GOPATH)/bin"
protoc --go_out=paths=source_relative:. --go-grpc_out=paths=source_relative:. \
  --go-vtproto_out=paths=source_relative,features=marshal+unmarshal+size+clone+equal:. ./*.proto
# A log's commands and a read's result can also be decoded in place, which spares each replica or router a copy of every item.
protoc --go-vtproto_out=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal:. partition.proto ban.proto index.proto transaction.proto cut.proto comparison.proto item.proto history.proto shipping.proto
