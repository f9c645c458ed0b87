#!/usr/bin/env bash
# Rebuilds verifier.wasm. With --check, it fails if the committed module differs instead.
# The module is reproducible with the toolchain that .ci/run installs; CROSS_TOOLCHAIN names its prefix, outside the checkout.
set -euo pipefail
cd "$(dirname "$0")"
PATH=${CROSS_TOOLCHAIN:+$CROSS_TOOLCHAIN/bin:}$PATH
export CARGO_TARGET_DIR=$PWD/../../target/cross RUSTC_BOOTSTRAP=1
export CC_wasm32_unknown_unknown=clang AR_wasm32_unknown_unknown=llvm-ar CFLAGS_wasm32_unknown_unknown=-O3
export RUSTFLAGS=-Clink-arg=-zstack-size=262144
# The name of a registry's directory depends on its host, and would appear in the module's panic messages.
cargo fetch --locked --quiet
for source_directory in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    RUSTFLAGS+=" --remap-path-prefix=$source_directory=crates"
done

cargo build --locked --profile wasm --target wasm32-unknown-unknown --package tilbury-wasm -Zbuild-std=std,panic_abort \
    -Ztrim-paths --config 'profile.wasm.trim-paths="all"'
module=$CARGO_TARGET_DIR/wasm32-unknown-unknown/wasm/tilbury_wasm.wasm
if [[ ${1:-} == --check ]]; then
    cmp "$module" verifier.wasm || { echo "verifier.wasm is outdated: run packages/verifier/build.sh" >&2 && exit 1; }
else
    install -m 644 "$module" verifier.wasm
fi
