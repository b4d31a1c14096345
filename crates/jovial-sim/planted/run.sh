#!/usr/bin/env bash
# Plants each bug in a copy of the committed source, and checks that the simulator finds it.
# Usage: run.sh [PATCH...]. SEED_COUNT and THREADS limit the search for each bug.
set -euo pipefail
directory=$(cd "$(dirname "$0")" && pwd)
repository=$(git -C "$directory" rev-parse --show-toplevel)
patches=("$@")
[ $# -gt 0 ] || patches=("$directory"/*.patch)

export CARGO_TARGET_DIR="${CARGO_TARGET_DIR:-$repository/target}/planted"
source_directory="$CARGO_TARGET_DIR/source"
rm -rf "$source_directory" && mkdir -p "$source_directory"
git -C "$repository" archive HEAD | tar -x --touch -C "$source_directory"

missed_count=0
for patch in "${patches[@]}"; do
  patch -s -p1 -d "$source_directory" <"$patch"
  RUSTFLAGS=-Awarnings cargo build -q --manifest-path "$source_directory/Cargo.toml" \
    --profile simulation -p jovial-sim
  report=$("$CARGO_TARGET_DIR/simulation/jovial-sim" --max-failures 1 \
    --profile "$(sed -n 's/^Profile: //p' "$patch")" \
    --count "${SEED_COUNT:-20000}" --threads "${THREADS:-$(nproc)}" || true)
  patch -s -R -p1 -d "$source_directory" <"$patch"
  failure=$(grep '^seed' <<<"$report" | sort -k2n | sed -n 1p) || {
    failure=MISSED
    missed_count=$((missed_count + 1))
  }
  echo "$(basename "$patch" .patch): $failure"
done
[ "$missed_count" -eq 0 ]
