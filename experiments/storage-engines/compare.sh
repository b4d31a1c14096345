#!/bin/bash
# Runs both engines through each scenario of journal/storage-engine.md, and prints one line for each.
set -euo pipefail
cd "$(dirname "$0")"
cargo build --quiet --release

run_scenario() {
    local name=$1
    shift
    for engine in batch lsm; do
        echo "$name $engine:" $(target/release/storage-engines $([ $engine = lsm ] && echo --lsm) "$@")
    done
}

run_scenario ingest --rows 9000000
run_scenario large-table --rows 10000000 --tables 1 --keys 10000000 --key-skew 0
run_scenario long-hold --rows 2000000 --tables 1 --overwrite --hold --memory-mib 32
