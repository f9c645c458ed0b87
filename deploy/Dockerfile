# docker build --file deploy/Dockerfile --tag tilbury:0.6.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --no-default-features --path crates/tilbury --root /output

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /output/bin/tilbury /usr/local/bin/tilbury
USER 65532:65532
EXPOSE 7400/tcp 7400/udp 7401/tcp 7402/tcp
ENTRYPOINT ["/usr/local/bin/tilbury"]
CMD ["node", "--config", "/etc/tilbury/node.toml", "--json"]
