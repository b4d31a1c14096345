#!/bin/sh
# Regenerates src/jovial/v1 from proto/. Needs the package's `test` dependencies.
set -eu
cd "$(dirname "$0")"
python -m grpc_tools.protoc --proto_path=../../proto --python_out=src --pyi_out=src \
    jovial/v1/session.proto jovial/v1/control.proto
