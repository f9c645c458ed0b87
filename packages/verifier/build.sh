#!/bin/sh
# Rebuilds verifier.wasm. It needs Rust's wasm32-unknown-unknown target, clang and llvm-ar, and installs nothing.
set -eu
cd "$(dirname "$0")"
repository=$(cd ../.. && pwd)
target_directory=${CARGO_TARGET_DIR:-$repository/target}

export CC_wasm32_unknown_unknown="${CC_wasm32_unknown_unknown:-clang}"
export AR_wasm32_unknown_unknown="${AR_wasm32_unknown_unknown:-llvm-ar}"
export CFLAGS_wasm32_unknown_unknown=-O3
# The prefixes keep local paths out of the module's panic messages.
export RUSTFLAGS="-C link-arg=-zstack-size=262144 --remap-path-prefix=${CARGO_HOME:-$HOME/.cargo}=cargo"
RUSTFLAGS="$RUSTFLAGS --remap-path-prefix=$(rustc --print sysroot)=rust"
for source_directory in "${CARGO_HOME:-$HOME/.cargo}"/registry/src/*; do
    RUSTFLAGS="$RUSTFLAGS --remap-path-prefix=$source_directory=crates"
done

cargo build --locked --profile wasm --target wasm32-unknown-unknown --package tilbury-wasm
install -m 644 "$target_directory/wasm32-unknown-unknown/wasm/tilbury_wasm.wasm" verifier.wasm
