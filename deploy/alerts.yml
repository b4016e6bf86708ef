# Prometheus rules, for the jobs of prometheus.yml. docs/operator-reference.md says what to do about each.

groups:
  # A guardian has waited 3 s before it shows an outage, so these wait no longer. Two jobs may scrape their metrics.
  - name: harbormint-outages
    interval: 1s
    rules:
      - alert: MintStalled
        expr: max without (job) (harbormint_outage{reason!="unknown"}) == 1
        keep_firing_for: 30s
        labels: { severity: page }
        annotations: { summary: "The mint does not serve, as {{ $labels.instance }} sees it: {{ $labels.reason }}." }

      - alert: GuardianStalled
        expr: max without (job) (harbormint_obstacle{reason!="not_live"}) == 1 unless on (instance) harbormint_outage{reason!="unknown"} == 1
        keep_firing_for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is live and does not serve: {{ $labels.reason }}." }

  - name: harbormint
    rules:
      - alert: ReserveShort
        expr: harbormint_health_shortfall > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The reserve holds less than the mint owes, by {{ $value }} of the smallest amounts." }

      - alert: PayoutsUncovered
        expr: harbormint_health_doubtful == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The reserve holds too little for the notes and the payouts that wait." }

      - alert: HistoryLost
        expr: harbormint_halted == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has halted: its ledger lacks a request that has a receipt." }

      - alert: ReserveWentBack
        expr: harbormint_paused > 0
        labels: { severity: page }
        annotations: { summary: "The reserve's journal has lost movements that the mint relies on. Deposits and redemptions wait." }

      - alert: KeysetClosed
        expr: harbormint_closed_keysets > 0
        labels: { severity: page }
        annotations: { summary: "More was spent than was issued. The mint issues no more notes of that keyset." }

      - alert: MalformedBatchOrdered
        expr: harbormint_void_batches_total > 0
        labels: { severity: page }
        annotations: { summary: "A malformed batch was finalized, so more than f guardians cheat." }

      # This also covers a guardian that is not live, and so cannot raise GuardianStalled.
      - alert: QuorumLost
        expr: harbormint_health_voting < harbormint_health_quorum
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} hears only {{ $value }} guardians that vote." }

      - alert: GatewayNotReady
        expr: mint_ready{job="gateway"} == 0
        for: 10s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has no quorum of guardians that are ready." }

      - alert: NoGuardianToSpare
        expr: harbormint_health_ready == harbormint_health_quorum
        for: 5m
        labels: { severity: page }
        annotations: { summary: "One more failure stops the mint." }

      - alert: GuardianConvicted
        expr: harbormint_convictions > 0
        labels: { severity: page }
        annotations: { summary: "There is proof of {{ $labels.offence }} by guardian {{ $labels.guardian }}." }

      - alert: ProcessDown
        expr: up{job=~"guardian|gateway|reserve|web-wallet|shop"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: GuardianNotLive
        expr: harbormint_live == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has not caught up." }

      - alert: PeerAbsent
        expr: harbormint_health_absent > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} guardians are down or not ready. `harbormint status` names them." }

      - alert: FilesMovedAside
        expr: harbormint_quarantine_files > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has moved {{ $value }} damaged files aside." }

      - alert: ReserveUnreachable
        expr: harbormint_health_reserve_up == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Deposits and payouts wait for the reserve." }

      # A reserve that is only slow brings the gauge back to 0 between payments.
      - alert: ReceiptsUnsecured
        expr: max_over_time(harbormint_unsecured_blocks[1m]) > 0 and on (instance) harbormint_live == 1
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} gives receipts that the reserve has no row for." }

      - alert: PayoutsPilingUp
        expr: harbormint_health_unpaid > 5000
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} payouts wait. At 10,000, redemptions are turned away." }

      - alert: RedemptionsTurnedAway
        expr: rate(harbormint_requests_total{fate="no_payout_room"}[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has no room for some payouts: the reserve is slow or down, or a client floods." }

      - alert: Overloaded
        expr: rate(harbormint_requests_total{fate="turned_away"}[5m]) > 10
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} turns requests away." }

      - alert: CoresShort
        expr: harbormint_health_workers_busy_percent > 60
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Verifying and signing take over 60% of the cores of {{ $labels.instance }}." }

      - alert: OrderingSlow
        expr: histogram_quantile(0.99, rate(harbormint_stage_seconds_bucket{stage="order"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The slowest 1% of batches take over a second to be ordered." }

      - alert: MembersWaiting
        expr: histogram_quantile(0.99, rate(submit_seconds_bucket{job="gateway"}[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The slowest 1% of requests at {{ $labels.instance }} take over a second." }

      - alert: DiskLow
        expr: harbormint_health_disk_free_bytes < 8e9
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Under 8 GB of disk are left, and the ledger only grows." }

      - alert: MemoryLow
        expr: harbormint_health_memory_used_percent > 85
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Over 85% of the memory that the guardian may have is in use." }

      - alert: CertificateNotRenewed
        expr: harbormint_tls_renewal_failing == 1
        for: 2h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot renew its certificate. Its log says why." }

      - alert: CertificateExpiring
        expr: harbormint_tls_expiry_timestamp_seconds - time() < 10 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.job }} at {{ $labels.instance }} expires within 10 days." }

      - alert: CertificateExpired
        expr: harbormint_tls_expiry_timestamp_seconds < time()
        labels: { severity: page }
        annotations: { summary: "Wallets refuse {{ $labels.job }} at {{ $labels.instance }}: its certificate has expired." }

      - alert: DiskFilling
        expr: predict_linear(harbormint_health_disk_free_bytes[6h], 7 * 86400) < 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "At this rate the disk is full in a week, and so are the other guardians'." }

  - name: harbormint-shop
    rules:
      - alert: ShopCutOff
        expr: harbormint_shop_mint_up == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The shop at {{ $labels.instance }} cannot reach the mint." }

      - alert: ShopTransfersStuck
        expr: harbormint_shop_pending_transfers > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} refunds or payouts of {{ $labels.instance }} are not finished." }

      - alert: ShopPaymentsStuck
        expr: harbormint_shop_pending_orders > 0 and rate(harbormint_shop_payment_seconds_count[2m]) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $value }} payments wait at {{ $labels.instance }}, and none is finishing." }

      - alert: ShopWebhookGivenUp
        expr: rate(harbormint_shop_webhooks_given_up_total[1d]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} no longer posts some events. Read them from /v1/events." }

      - alert: ShopWebhooksFailing
        expr: rate(harbormint_shop_webhook_failures_total[1h]) > 0 and harbormint_shop_pending_webhooks > 0
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Events of {{ $labels.instance }} wait for the merchant's program to take them." }

  - name: harbormint-reserve
    rules:
      - alert: ReserveBackupOld
        expr: harbormint_reserve_backup_age_seconds > 26 * 3600
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The reserve has had no backup for a day. Run `harbormint reserve backup`." }

      - alert: ReserveUnmirrored
        expr: harbormint_reserve_mirror_written > harbormint_reserve_mirror_stored and changes(harbormint_reserve_mirror_stored[1m]) == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Too few guardians store the reserve's mirror, so transfers wait. See their logs." }

      - alert: ReserveWaiting
        expr: harbormint_reserve_waiting == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The reserve answers no member: too few guardians have confirmed its folder." }
