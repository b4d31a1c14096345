#!/bin/bash
# Usage: build.sh DIRECTORY OUTPUT. Builds both benchmarks with the working tree's storage engine, in a
# copy of the repository under DIRECTORY. Then run `OUTPUT` or `OUTPUT heavy-updates`.
set -euo pipefail
root=$(git rev-parse --show-toplevel)
storage=$1/crates/store/jovial-storage
if [ ! -d "$1" ]; then
  mkdir -p "$1" && git -C "$root" archive HEAD | tar -x -C "$1"
fi
rm -r "$storage" && cp -r "$root/crates/store/jovial-storage" "$storage"
cp "$root"/experiments/aged-reads/*.rs "$storage/src/"
echo 'pub mod aged_reads; pub mod heavy_updates;' >> "$storage/src/lib.rs"
sed -i 's/^\[dependencies\]/&\nmimalloc = "0.1"\nrand_distr = "0.5"/' "$storage/Cargo.toml"
cat > "$storage/src/main.rs" <<'END'
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("heavy-updates") => jovial_storage::heavy_updates::run_benchmark(),
        _ => jovial_storage::aged_reads::run_benchmark(),
    }
}
END
(cd "$1" && RUSTFLAGS="-C force-frame-pointers=yes" cargo build -q --release -p jovial-storage --target-dir target)
cp --remove-destination "$1/target/release/jovial-storage" "$2"
