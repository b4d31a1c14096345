#!/usr/bin/env bash
# Builds a release archive: the binary, shell completions, the manual, workloads, deployment files
# and the source of the Python client.
# Usage: deploy/package.sh [OUTPUT_DIRECTORY], which defaults to dist. Prints the archive's path.
set -euo pipefail
output_directory=$(realpath -m "${1:-dist}")
cd "$(dirname "$0")/.."

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cargo install --quiet --locked --no-track --path crates/jovial --root "$staging_directory/package"
binary=$staging_directory/package/bin/jovial
name=jovial-$("$binary" --version | cut -d ' ' -f 2)-$(uname -m)-linux

mkdir "$staging_directory/package/completions"
for shell in bash zsh fish; do
  "$binary" completions "$shell" > "$staging_directory/package/completions/jovial.$shell"
done
cp -r LICENSE README.md CHANGELOG.md deploy docs proto workloads "$staging_directory/package"
tar -c --exclude '.*' --exclude __pycache__ --exclude dist clients journal/performance-0.3.0.md | tar -x -C "$staging_directory/package"
mv "$staging_directory/package" "$staging_directory/$name"
mkdir -p "$output_directory"
tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
echo "$output_directory/$name.tar.gz"
