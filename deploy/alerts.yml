# `page` means that shoppers are affected now, or are about to be. `ticket` means that they are not, but the margin is thinner.

groups:
  - name: trellis
    rules:
      - alert: TrellisClusterDown
        expr: avg(up{job="trellis"}) <= 0.5 or absent(up{job="trellis"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Half of the nodes or more give no metrics. They are down, or no other alert can fire for them.
          action: >-
            Prometheus's page of targets says why. If all failed together, look for expired certificates, or an expired
            credential of the monitor's: `trellis credential monitor` makes another.

      - alert: TrellisRefusesEdits
        expr: avg_over_time(trellis_takes_edits[2m]) < 0.5 and trellis_disk_full == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} runs, but takes no edits."
          action: >-
            Its /readyz and `trellis status` say why. If its disk hangs, look in the kernel's log, and stop the node if
            that lasts. If it has been removed, stop it.

      - alert: TrellisFailsCalls
        expr: >-
          sum by (instance) (rate(trellis_errors_total{code=~"unknown|no_replica|behind"}[5m]))
          > 0.1 + 0.01 * sum by (instance) (rate(trellis_wait_seconds_count[5m]))
        for: 6m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} fails more than 1% of its requests."
          action: trellis_errors_total says how. Run `trellis status`, and read the node's log.

      - alert: TrellisRefusesClaims
        expr: trellis_takes_claims == 0 and trellis_takes_edits == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot order claims for some of its lists. Edits still work."
          action: >-
            Run `trellis status`. If it says "cannot reach", bring back nodes or links until this node has a
            majority of the regions. If it says "rejoining", this node has restarted and must hear from three
            others that count, or from all: bring back the missing regions, or see `trellis vouch --help`.

      - alert: TrellisDiskFull
        expr: max_over_time(trellis_disk_full[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room on its disk, and refuses edits."
          action: >-
            Grow the disk, or delete what is not the node's (the `*.damaged` files in its data folder may go too). It
            recovers by itself. For the longer term, add a node to its region.

      - alert: TrellisDataLost
        expr: trellis_shards{state=~"lost|lost_edits"} > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has lost data in {{ $value }} shards that no other replica has."
          action: >-
            Lost lists answer with an error, and the rest serve. No backup is whole. `trellis accept-loss` says what is known of them.
            Restore a backup, or run it with --yes. See "Accept a loss" in docs/recovery.md.

      - alert: TrellisShedsLoad
        expr: >-
          sum by (instance) (rate(trellis_overloaded_total{reason!~"household_.*"}[5m]))
          > 0.01 * sum by (instance) (rate(trellis_wait_seconds_count[5m]))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns away more than 1% of its requests."
          action: >-
            trellis_overloaded_total says why, and docs/limits.md what to do about each reason.

      - alert: TrellisLimitsAHousehold
        expr: sum by (instance, reason) (rate(trellis_overloaded_total{reason=~"household_.*"}[5m])) > 10
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a household for {{ $labels.reason }}."
          action: >-
            Its neighbours are not harmed. If it is an application server, give it a credential for all lists, or raise
            `household_percent`.

      - alert: TrellisIsShortOfRoomForClients
        expr: >-
          trellis_client_bytes > 0.7 * trellis_max_client_bytes or trellis_connections > 0.7 * trellis_max_connections
          or rate(trellis_closed_connections_total{reason="evicted"}[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Clients' connections, watches and unread answers take most of what {{ $labels.instance }} has for them."
          action: >-
            Raise `memory_mib` or the limit on open files, or add a node. If connections are evicted, a crowd connects
            and shows no credential: stop it at the firewall.

      - alert: TrellisDiskRots
        expr: >-
          increase(trellis_damaged_files_total[1h]) > 0 or trellis_log_damage_total > 0
          or trellis_shards{state="forgetful"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has returned wrong bytes, or none."
          action: >-
            The node repairs itself. Check the disk's health, and if this repeats, add a node to the region and
            remove this one.

      - alert: TrellisDamageLasts
        expr: trellis_shards{state="damaged"} > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not been able to repair {{ $value }} shards."
          action: It needs a peer that has the lost rows. Run `trellis status`, and bring back whatever it cannot reach.

      - alert: TrellisScrubStopped
        expr: increase(trellis_scrubbed_bytes_total[1h]) == 0 and trellis_store_bytes > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not checked its disk for an hour, so rot would go unnoticed."
          action: A read of its disk is probably stuck. Look in the kernel's log.

      - alert: TrellisReplicasDiffered
        expr: increase(trellis_differences_repaired_total[1h]) + increase(trellis_contradictions_found_total[1h]) + increase(trellis_entries_differed_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A comparison showed that {{ $labels.instance }} or a peer lacked something, or had other edits than the log."
          action: >-
            It repairs itself. Run `trellis status --verify`. Unless several logs had holes, or somebody has changed files
            in a data folder, keep the logs and report it as a defect.

      - alert: TrellisNoRoomToMerge
        expr: increase(trellis_merges_without_room_total[30m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no room for a second copy of a shard, so it cannot free that shard's garbage."
          action: Grow the disk before it fills, or add a node to its region.

      - alert: TrellisPeerBreaksProtocol
        expr: increase(trellis_messages_rejected_total[10m]) + increase(trellis_entries_out_of_turn_total[10m]) + increase(trellis_entries_refused_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} was sent something that no sound peer sends, and has set it aside."
          action: >-
            No crash or cut causes this. Check that all nodes run compatible builds, run `trellis status --verify`,
            keep the logs, and report it as a defect.

      - alert: TrellisNodeDown
        expr: up{job="trellis"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics."
          action: >-
            Read `journalctl -u trellis` there; a node that cannot start says why in its last line. If the disk is
            lost, start the node on an empty one.

      - alert: TrellisNodeAwaited
        expr: max(trellis_awaited_nodes) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A node was replaced or removed without handing over its edits, so its region is unheard."
          action: >-
            `trellis status` names it. Start it, or run `trellis node remove NAME --destroyed` if its disk is gone.
            Until then `sync: all` is refused on its lists, and what they remember for it keeps growing.

      - alert: TrellisPeerOutOfReach
        expr: count by (peer) (trellis_peer_up == 0) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot reach {{ $labels.peer }}, even through others."
          action: >-
            If it is running, mend the network to its peer port, and look in the logs for a certificate or secret
            that does not match. Keep its disk: it may hold edits that no one else has yet.

      - alert: TrellisLinkLosesPackets
        expr: (avg_over_time(trellis_link_loss_ratio[5m]) > 0.01) * on (instance, peer) group_left (via) trellis_peer_route
        labels: {severity: ticket}
        annotations:
          summary: >-
            The link from {{ $labels.instance }} to {{ $labels.peer }} loses {{ $value | humanizePercentage }} of its packets.
            {{ if $labels.via }}Traffic goes round by {{ $labels.via }}.{{ else }}It is still the best way.{{ end }}
          action: Tell whoever runs the network between them. If all of one node's links lose packets, look at that machine.

      - alert: TrellisLinkSlow
        expr: (min_over_time(trellis_link_added_delay_seconds[5m]) >= 0.03) * on (instance, peer) group_left (via) trellis_peer_route
        labels: {severity: ticket}
        annotations:
          summary: >-
            The link from {{ $labels.instance }} to {{ $labels.peer }} takes {{ $value | humanizeDuration }} longer than usual.
            {{ if $labels.via }}Traffic goes round by {{ $labels.via }}.{{ else }}It is still the best way.{{ end }}
          action: Its route has changed, or other traffic fills it. Tell whoever runs the network between them.

      - alert: TrellisLinkFull
        expr: min_over_time(trellis_link_backlog_seconds[2m]) >= 1
        labels: {severity: page}
        annotations:
          summary: >-
            The link between {{ $labels.instance }} and {{ $labels.peer }} is full, and edits wait {{ $value | humanizeDuration }} for it.
          action: >-
            Give it more bandwidth, or find what else fills it. Other regions' edits show late, and claims that do not fit
            are refused with `link_full`.

      - alert: TrellisClaimsSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le) (rate(trellis_wait_seconds_bucket{kind="ordered"}[5m])))
          > on (instance) 0.05 + 3 * max by (instance) (trellis_peer_round_trip_seconds)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of claims at {{ $labels.instance }} take over three round trips."
          action: >-
            Run `trellis status`, and look for "does not wait for" or "needs a relay to", which name a node with a
            slow disk or a broken link. Otherwise check each node's CPU.

      - alert: TrellisDiskSlow
        expr: rate(trellis_log_sync_seconds_total[5m]) / rate(trellis_log_syncs_total[5m]) > 0.025
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A sync at {{ $labels.instance }} takes {{ $value | humanizeDuration }}, and every edit waits for one."
          action: Find what else uses that disk, or move the node's data folder to a faster one.

      - alert: TrellisNotCatchingUp
        expr: trellis_edits_behind > 1000 and deriv(trellis_edits_behind[10m]) >= 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value | humanize }} edits, and is not gaining."
          action: Its link, disk or CPU cannot carry live traffic and the backlog together. Widen whichever is full.

      - alert: TrellisCatchUpStalled
        expr: trellis_catch_up_stalled_seconds > 120
        labels: {severity: page}
        annotations:
          summary: "A shard at {{ $labels.instance }} has been catching up for {{ $value | humanizeDuration }} with nothing coming."
          action: It shows old lists meanwhile. Look for a full or stalled disk there or at its peers, and for a link that carries only heartbeats.

      - alert: TrellisRememberingForAnAbsentReplica
        expr: trellis_remembered_share > 0.5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of what it may remember for an absent replica."
          action: Bring the replica back, declare its disk destroyed, or raise `remember_mib`. Past the limit the others keep only ids for it, which still take about 11 bytes an edit.

      - alert: TrellisGaveUpOnAReplica
        expr: trellis_shards{state="given_up_on_a_replica"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards at {{ $labels.instance }} no longer remember edits for an absent replica."
          action: Nothing is lost or refused, and nothing counts twice when it returns, but no item is compacted until then. Bring it back, or declare its disk destroyed.

      - alert: TrellisCertificateExpires
        expr: trellis_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          action: Run `trellis cert node` for it again, copy the new certificate there, and run `systemctl reload trellis`.

      - alert: TrellisCertificateAboutToExpire
        expr: trellis_certificate_expiry_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations:
          summary: "In {{ $value | humanizeDuration }} nobody can connect to {{ $labels.instance }}: its certificate or its authority expires."
          action: Renew it now, and run `systemctl reload trellis`. Those that were made on the same day expire with it.
