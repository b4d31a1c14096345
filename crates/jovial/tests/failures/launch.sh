#!/bin/sh
# Runs `jovial store --listen ADDRESS ...` with the fault shim. It is linked into a cluster's directory.
directory=$(dirname "$0")
LD_PRELOAD="$directory/shim.so" FAULT_FILE="$directory/$3.faults" exec "$directory/jovial" "$@"
