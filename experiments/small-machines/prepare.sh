#!/bin/sh
# Usage: prepare.sh DIRECTORY NAME BINARY
# Fills DIRECTORY with what measure.py needs on each machine, and adds BINARY to it as NAME.
set -eu
directory=$1 name=$2 binary=$3 source_directory=$(dirname "$0")
mkdir -p "$directory"
cp "$source_directory"/*.py "$source_directory/../../workloads/brief.toml" "$directory"
if perf=$(command -v perf); then
    mkdir -p "$directory/perf-libraries"
    cp "$perf" "$directory"
    ldd "$perf" | awk '$3 ~ /^\// && $1 !~ /^lib[cm]\.so/ { print $3 }' | xargs cp -t "$directory/perf-libraries"
fi
cp "$binary" "$directory/$name"
[ -d "$directory/tls" ] && exit
"$binary" cert create-ca --ca-dir "$directory/ca"
issue_credential() {
    "$binary" cert issue --role "$1" --ca-dir "$directory/ca" --output-dir "$directory/tls/$1" "$@"
}
issue_credential store --host 127.0.0.1
issue_credential operator
issue_credential relay
rm -r "$directory/ca"
