#!/usr/bin/env bash
# Validates the files in this directory. Needs promtool, systemd-analyze, etcd, kube-apiserver,
# kubectl, openssl and python3. It starts its own API server on loopback, and runs no container.
# Usage: deploy/check.sh JOVIAL_BINARY
set -euo pipefail
binary=$(realpath "$1")
cd "$(dirname "$0")"
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2> /dev/null; wait 2> /dev/null; rm -rf "$directory"' EXIT

find_free_port() {
  python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])'
}

check_prometheus() {
  promtool check config --syntax-only prometheus/prometheus.yaml
  promtool check rules --lint=all --lint-fatal prometheus/alerts.yaml
  promtool test rules prometheus/alerts_test.yaml
  for alert in $(sed -n 's/.*- alert: //p' prometheus/alerts.yaml); do
    grep -q "alertname=\"$alert\"" prometheus/alerts_test.yaml || { echo "$alert has no test"; exit 1; }
  done
}

check_systemd() {
  for unit in systemd/*; do
    sed "s|/usr/local/bin/jovial|$binary|" "$unit" > "$directory/${unit#*/}"
  done
  # An unknown key is only a warning, so any output about these units fails the check.
  if systemd-analyze verify "$directory"/*.service 2>&1 | grep jovial; then exit 1; fi
}

check_kubernetes() {
  local etcd_url=http://127.0.0.1:$(find_free_port) port=$(find_free_port) token=$(openssl rand -hex 16)
  etcd --data-dir "$directory/etcd" --listen-client-urls "$etcd_url" --advertise-client-urls "$etcd_url" \
    --listen-peer-urls "http://127.0.0.1:$(find_free_port)" &> "$directory/etcd.log" &
  openssl genrsa -out "$directory/accounts.key" 2048 2> /dev/null
  echo "$token,check,check,system:masters" > "$directory/tokens.csv"
  kube-apiserver --etcd-servers "$etcd_url" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 \
    --secure-port "$port" --endpoint-reconciler-type none --cert-dir "$directory" \
    --token-auth-file "$directory/tokens.csv" --service-cluster-ip-range 10.0.0.0/24 \
    --service-account-issuer check --service-account-key-file "$directory/accounts.key" \
    --service-account-signing-key-file "$directory/accounts.key" &> "$directory/apiserver.log" &
  local kubectl=(kubectl --kubeconfig /dev/null --cache-dir "$directory/cache" --token "$token"
    --server "https://127.0.0.1:$port" --certificate-authority "$directory/apiserver.crt")
  local deadline=$((SECONDS + 120))
  until "${kubectl[@]}" get --raw /readyz &> /dev/null; do
    ((SECONDS < deadline)) || { tail "$directory"/*.log; exit 1; }
    sleep 0.5
  done
  "${kubectl[@]}" label namespace default pod-security.kubernetes.io/warn=restricted
  "${kubectl[@]}" apply --dry-run=server --validate=strict --warnings-as-errors -f kubernetes
}

check_prometheus
check_systemd
check_kubernetes
