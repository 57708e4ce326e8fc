# From the top of the repository:
#   docker build -f deploy/Dockerfile -t heatsink:0.6.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG VERSION
ARG TARGETARCH
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
COPY deploy deploy
RUN NO_ARCHIVES=1 deploy/release "$VERSION" "$TARGETARCH" && mv dist/heatsink-*-linux-"$TARGETARCH" /heatsink

# A node's or control's restart mark is in /dev/shm, which a container loses when it is restarted.
# Mount the host's there: docs/runbooks/power-cut.md says why.
FROM scratch
# The authorities are for backups to S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /heatsink /heatsink
USER 65532:65532
ENTRYPOINT ["/heatsink"]
