# Fence controller

## Problem

A paused member must be fenced within 7 s, and no stall of the store or mass delay of renewals may
fence a live one. The code is `fence_controller` and `leader_health` in `src/metadata_server`.

## Two clocks per member

Silence is counted in healthy time and decides fences. The lease is counted in real time and decides
whether a mutation may be proposed and when locks are released. One timer for both is wrong in one
direction or the other: if it restarts after a pause of the leader, a mutation that sat in a socket
for 30 s is proposed after its sender has reported EIO; if it does not, the pause fences everyone.

## What healthy means

| Option | Result |
|---|---|
| Gaps between timer ticks | Detects a pause, but not a lost quorum |
| The replica's own health flag | Misses a pause that ends before it is sampled |
| Gaps between leadership confirmations | The first version. It covers a pause, an overload and a lost quorum, but not stalled disks: a holder then cannot commit, and its write lease would be revoked with accepted data |
| Gaps between confirmations that also find the replica's flag set | Chosen |

The leader confirms its leadership every 250 ms. A gap above 1 s (a quarter of the lease less the
renewal interval) restarts every timer. A shorter gap cannot expire a member that renews on time.
With a margin of 1/32 for drift and a 25 ms tick, a lone member is fenced at most 6.22 s after its
last renewal.

## The brake

Counting expired members does not work. Members that stop together expire up to one renewal interval
apart, so the first 10% would be fenced before the count reached the threshold. The controller counts
members that have been silent for half a lease. When the first one expires, at 6.19 s, the others
have been silent for at least 4.19 s, and a live member for at most 2 s.

One global flag does not work either. When the delay ends, the silent count falls below the
threshold while the last renewals are still in flight, and those members would be fenced as lone
ones. So the hold is a mark on each silent member, which only its own renewal or 60 s removes. After
that, marked members are fenced 100 ms apart.

The cost: a member that really dies during a mass silence also waits 60 s, unless someone waits for
one of its file locks. Its write leases are still revoked 6 s after a handover request.

## Release

Locks and write leases are released one lease after the last renewal that this leader granted, or
after the start of the term if that is later. The same rule serves an expiry (no further wait), an
operator's fence, a replacing `Join` and a fence inherited from an earlier leader.
