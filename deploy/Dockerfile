# From the repository's root: docker build -f deploy/Dockerfile -t jovial .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p jovial

FROM debian:bookworm-slim
# For https:// endpoints of S3 and OTLP.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates && rm -rf /var/lib/apt/lists/*
COPY --from=build /source/target/release/jovial /usr/local/bin/jovial
USER 10001:10001
ENTRYPOINT ["jovial"]
