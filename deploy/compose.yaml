# One operator's servers. Start those that you run by name: docker compose up -d guardian gateway
# docs/servers.md says what goes in ./public and ./tls.
name: harbormint

x-server: &server
  image: harbormint
  pull_policy: never
  build: { context: .., dockerfile: deploy/Containerfile }
  # Published ports would hide members' addresses, by which they are rate limited.
  network_mode: host
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  ulimits: { nofile: 65536, core: 0 }

services:
  guardian:
    <<: *server
    command: guardian --federation federation.json --keys guardian.keys --data data
    volumes: ["guardian:/data"]

  worker:
    <<: *server
    profiles: [worker]
    command: worker --federation /public/federation.json --key worker.key
    environment: [HARBORMINT_GUARDIAN]
    volumes: ["worker:/data", "./public:/public:ro"]

  gateway:
    <<: *server
    command: >-
      gateway --federation /public/federation.json --receipt-file newest.receipt --key-file gateway.key
      --listen [::]:8443 --listen-metrics 127.0.0.1:7431 --tls-certificate /tls/fullchain.pem --tls-key /tls/privkey.pem
    volumes: ["gateway:/data", "./public:/public:ro", "./tls:/tls:ro"]

  reserve:
    <<: *server
    profiles: [reserve]
    command: >-
      reserve --data /data --mint /public/federation.json
      --listen [::]:7410 --listen-metrics 127.0.0.1:7432 --tls-certificate /tls/fullchain.pem --tls-key /tls/privkey.pem
    volumes: ["reserve:/data", "./public:/public:ro", "./tls:/tls:ro"]

  web-wallet:
    <<: *server
    profiles: [web-wallet]
    command: >-
      web-wallet
      --listen [::]:7443 --listen-metrics 127.0.0.1:7433 --tls-certificate /tls/fullchain.pem --tls-key /tls/privkey.pem
    volumes: ["./tls:/tls:ro"]

  shop:
    <<: *server
    profiles: [shop]
    command: >-
      shop --data /data
      --listen [::]:7420 --listen-metrics 127.0.0.1:7434 --tls-certificate /tls/fullchain.pem --tls-key /tls/privkey.pem
    environment: [HARBORMINT_INVITE, HARBORMINT_PUBLIC_URL]
    volumes: ["shop:/data", "./tls:/tls:ro"]

volumes: { guardian: {}, worker: {}, gateway: {}, reserve: {}, shop: {} }
