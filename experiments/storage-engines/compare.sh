#!/bin/bash
# Runs each scenario of journal/storage-engine.md on jovial-storage, or with --lsm on fjall.
set -euo pipefail
cd "$(dirname "$0")"
cargo build --quiet --release

echo "# ingest"
target/release/storage-engines "$@" --rows 9000000
echo "# large table"
target/release/storage-engines "$@" --rows 10000000 --tables 1 --keys 10000000 --key-skew 0
echo "# long hold"
target/release/storage-engines "$@" --rows 2000000 --tables 1 --overwrite --hold --memory-mib 32
