# One node of a game, which is also its command line. From the root of the repository:
#
#     docker build --file deploy/Dockerfile --build-arg GAME=tidefall --tag tidefall:1 .

FROM docker.io/library/rust:1.95-bookworm AS build
# The package to build. Its binary has the same name.
ARG GAME=tidefall
WORKDIR /source
COPY . .
# A sum that wraps round is free gold. A game that was built without this refuses every command, even --version.
ENV CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS=true
# The optimisation of this repository's `ship` profile, which a game's own workspace need not have.
ENV CARGO_PROFILE_RELEASE_LTO=thin
RUN cargo build --release --locked --package "$GAME" --bin "$GAME" \
    && mv "target/release/$GAME" /game \
    && /game --version \
    && rm -r target

FROM docker.io/library/debian:bookworm-slim
COPY --from=build /game /usr/local/bin/game
# Buckets and outside services are checked against these authorities. The slim image has none.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
RUN install --directory --owner 10001 --group 10001 /var/lib/unzoned
USER 10001:10001
VOLUME /var/lib/unzoned

# These addresses are beyond loopback, so a node starts only with certificates and tokens, or with --insecure.
ENV UNZONED_DATA=/var/lib/unzoned/data \
    UNZONED_LISTEN=0.0.0.0:7001 \
    UNZONED_ADMIN_LISTEN=0.0.0.0:7002 \
    UNZONED_PEER_LISTEN=0.0.0.0:7003 \
    UNZONED_LOG_FORMAT=json
EXPOSE 7001 7002 7003

# A node takes up to 20 s to hand over its cells, so stop it with `docker stop --timeout 30`.
# Docker empties /dev/shm at each start. README.md says how to keep the node's note through a restart.
ENTRYPOINT ["game"]
CMD ["node"]
