#!/bin/bash
# Compares TCP and datagrams between two network namespaces. Needs root and Debian's iproute2, nftables, vde-switch and
# vde-wirefilter. Run `cargo build --release` first.
#
# Usage: [CONGESTION_CONTROL=cubic] run-wide-area.sh ROUND_TRIP_MS LOSS_PERCENT SLOT_COUNT [PARTITION_SECONDS]
set -euo pipefail
round_trip_ms=$1 loss_percent=$2 slot_count=$3 partition_seconds=${4:-}
benchmark=$(dirname "$(realpath "$0")")/target/release/transport-benchmark
work_directory=$(mktemp -d)
sender=tilbury-$$-sender receiver=tilbury-$$-receiver link=tilbury-$$-link

remove_namespaces() {
    for namespace in "$sender" "$receiver" "$link"; do
        ip netns pids "$namespace" | xargs --no-run-if-empty kill || true
        ip netns delete "$namespace"
    done
    rm -r "$work_directory"
}
trap remove_namespaces EXIT

# Creates the host namespace $1 with host number $2, and bridges it to the device tap$2 of the link namespace.
create_host() {
    ip netns add "$1"
    ip -n "$link" link add "veth$2" type veth peer name eth0 netns "$1"
    ip -n "$link" tuntap add "tap$2" mode tap
    ip -n "$link" link add "bridge$2" up type bridge
    ip -n "$link" link set "veth$2" master "bridge$2" up
    ip -n "$link" link set "tap$2" master "bridge$2" up
    ip -n "$1" link set eth0 address "02:00:00:00:00:0$2" up
    ip -n "$1" address add "192.0.2.$2/24" dev eth0
    ip -n "$1" route replace 192.0.2.0/24 dev eth0 congctl lock "${CONGESTION_CONTROL:-bbr}"
    ip -n "$1" neighbour add "192.0.2.$((3 - $2))" lladdr "02:00:00:00:00:0$((3 - $2))" dev eth0
    ip netns exec "$1" nft 'add table ip faults; add chain ip faults input { type filter hook input priority 0; }'
}

set_loss_percent() {
    for namespace in "$sender" "$receiver"; do
        ip netns exec "$namespace" nft "flush chain ip faults input; add rule ip faults input numgen random mod 100 offset 1 <= $1 drop"
    done
}

ip netns add "$link"
create_host "$sender" 1
create_host "$receiver" 2
ip netns exec "$link" vde_switch --daemon --hub --tap tap1 --sock "$work_directory/hub" </dev/null >/dev/null
ip netns exec "$link" setsid -f sh -c \
    "sleep infinity | wirefilter -v $work_directory/hub:tap://tap2 -d $((round_trip_ms / 2))" </dev/null >/dev/null 2>&1
set_loss_percent "$loss_percent"

arguments=(--receiver 192.0.2.2 --slot-count "$slot_count")
ip netns exec "$receiver" "$benchmark" receive "${arguments[@]}" &
sleep 1
ip netns exec "$sender" "$benchmark" send "${arguments[@]}" &
if [ -n "$partition_seconds" ]; then
    sleep 8
    set_loss_percent 100
    sleep "$partition_seconds"
    set_loss_percent "$loss_percent"
fi
wait
